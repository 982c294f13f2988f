package bucket

import (
	"context"
	"errors"
	"io"

	"sluice.dev/sluice/internal/base/clock"
)

// smallListing is well within one page.
const smallListing = 100

// outcome is how a call has ended.
type outcome int

const (
	answered outcome = iota
	throttled
	failed
	timedOut
	cancelled // Its caller no longer needed it.
	outcomeCount
)

func (o outcome) String() string {
	return [...]string{"answered", "throttled", "failed", "timed_out", "cancelled"}[o]
}

func outcomeOf(ctx context.Context, err error) outcome {
	switch {
	case isFinal(err):
		return answered
	case errors.Is(err, ErrThrottled):
		return throttled
	case errors.Is(context.Cause(ctx), context.DeadlineExceeded):
		return timedOut
	case ctx.Err() != nil:
		return cancelled
	}
	return failed
}

// Gauged returns b with a new Gauge, which sees all its calls.
func Gauged(b Bucket, c clock.Clock) Bucket {
	return gauged{b, &Gauge{clock: c, metrics: newMetrics(), budget: newBudget(c), lines: map[lineID]*line{}}}
}

// spread is a Bucket whose keys may be spread over several processes.
type spread interface {
	// partOf returns the number of the process that a call about some keys waits for, or allParts. A listing has no keys.
	partOf(keys []string) int
}

type gauged struct {
	inner Bucket
	gauge *Gauge
}

func (g gauged) Gauge() *Gauge { return g.gauge }

// send also tells the attempts that the call is part of, which then ask the gauge before they give it up.
func (g gauged) send(ctx context.Context, d direction, keys ...string) *flight {
	id := lineID{direction: d}
	// Safeguard: a queue for each process of the store.
	if store, ok := g.inner.(spread); ok {
		id.part = store.partOf(keys)
	}
	call := g.gauge.send(id)
	for m := meterOf(ctx); m != nil; m = m.outer {
		m.call.Store(call)
	}
	return call
}

func (g gauged) Get(ctx context.Context, key string) (Object, error) {
	call := g.send(ctx, reading, key)
	object, err := g.inner.Get(ctx, key)
	call.land(outcomeOf(ctx, err), len(object.Data) <= smallBytes)
	return object, err
}

func (g gauged) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	call := g.send(ctx, reading, key)
	body, err := g.inner.Open(ctx, key, offset, length)
	call.land(outcomeOf(ctx, err), reads.upTo(length) == reads)
	return body, err
}

func (g gauged) Put(ctx context.Context, key string, data []byte, when Condition) (string, error) {
	call := g.send(ctx, writing, key)
	etag, err := g.inner.Put(ctx, key, data, when)
	call.land(outcomeOf(ctx, err), len(data) <= smallBytes)
	return etag, err
}

func (g gauged) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	call := g.send(ctx, writing, key)
	err := g.inner.Upload(ctx, key, body, size)
	call.land(outcomeOf(ctx, err), size <= smallBytes)
	return err
}

func (g gauged) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 { // That takes no request, and so says nothing of the store.
		return nil
	}
	call := g.send(ctx, writing, keys...)
	err := g.inner.Delete(ctx, keys...)
	call.land(outcomeOf(ctx, err), false)
	return err
}

func (g gauged) List(ctx context.Context, prefix, after string) ([]Info, error) {
	call := g.send(ctx, reading)
	listed, err := g.inner.List(ctx, prefix, after)
	call.land(outcomeOf(ctx, err), len(listed) <= smallListing)
	return listed, err
}
