package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
)

// SlowestByte is the time allowed for each byte of a transfer before it counts as late: 20 MB/s.
const SlowestByte = 50 * time.Nanosecond

var (
	afterFailure = backoff.Policy{First: 10 * time.Millisecond, Most: 500 * time.Millisecond}
	// afterThrottle begins at several round trips, or the repeats would add to the load.
	afterThrottle = backoff.Policy{First: 100 * time.Millisecond, Most: 500 * time.Millisecond}
	// patience is how long an attempt may hang, which is to move no bytes.
	patience = backoff.Policy{First: 2 * time.Second, Most: 5 * time.Minute}
)

// Retry repeats attempt until it succeeds, fails with ErrNotFound,
// ErrPrecondition or ErrDamaged, or ctx ends. An attempt that moves no bytes is abandoned,
// and the next one gets twice as long. Each repeat is paid for from the process's budget. The attempt must be safe to repeat.
func Retry[T any](ctx context.Context, c clock.Clock, attempt func(context.Context) (T, error)) (T, error) {
	return RetryTransfer(ctx, c, 0, attempt)
}

// RetryTransfer is Retry that also gives the store the time to save so many bytes, during which none may be seen to move.
func RetryTransfer[T any](ctx context.Context, c clock.Clock, bytes int64, attempt func(context.Context) (T, error)) (T, error) {
	return retry(ctx, c, time.Duration(bytes)*SlowestByte, attempt)
}

// retry lets each attempt hang for extra, on top of patience.
func retry[T any](ctx context.Context, c clock.Clock, extra time.Duration, attempt func(context.Context) (T, error)) (T, error) {
	for attempts, hangs := 1, 0; ; attempts++ {
		attemptCtx, cancel := WithPatience(ctx, c, patience.After(hangs+1)+extra)
		result, err := attempt(attemptCtx)
		if attemptCtx.Err() != nil {
			hangs++
		}
		cancel()
		if isFinal(err) {
			return result, err
		}
		pause := afterFailure
		if errors.Is(err, ErrThrottled) {
			pause = afterThrottle
		}
		due := c.Now() + pause.Jittered(attempts, c.Now())
		if call := meterOf(attemptCtx).call.Load(); call != nil {
			_ = call.gauge.budget.await(ctx, attempts) // The sleep sees the error too.
		}
		if stop := clock.Sleep(ctx, c, due-c.Now()); stop != nil {
			return result, fmt.Errorf("%w; the last attempt: %w", stop, err)
		}
	}
}

// isFinal reports whether an attempt has had the store's answer to what it asked.
func isFinal(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition) || errors.Is(err, ErrDamaged)
}

// complaint returns what to log of an attempt that is taking long to succeed, if anything.
func complaint(err error) string {
	switch {
	case isFinal(err):
		return ""
	case rejectionOf(err) != nil:
		return "the store answers with errors"
	}
	return "the store does not answer"
}

// Insist is Retry for a command, or a process that is starting, which had better exit with the
// reason than wait for an operator.
func Insist[T any](ctx context.Context, attempt func(context.Context) (T, error)) (T, error) {
	return insist(ctx, 0, attempt)
}

// slowLinkPatience allows for the buffers of a slow link, which may take all of an upload long before the store has it.
const slowLinkPatience = time.Minute

// InsistOnTransfer is Insist for an object that may cross a slow link. It takes as long as the bytes need. It gives up at
// the first failure that comes a minute or more after an earlier one, unless an attempt since has got further than all before it.
func InsistOnTransfer[T any](ctx context.Context, attempt func(context.Context) (T, error)) (T, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var furthest int64
	var failingSince time.Time
	return insist(ctx, slowLinkPatience, func(ctx context.Context) (T, error) {
		result, err := attempt(ctx)
		if moved := meterOf(ctx).bytes.Load(); moved > furthest || failingSince.IsZero() {
			furthest, failingSince = moved, time.Now()
		} else if time.Since(failingSince) >= slowLinkPatience {
			giveUp(fmt.Errorf("the transfer has got no further for %v", time.Since(failingSince).Round(time.Second)))
		}
		return result, err
	})
}

func insist[T any](ctx context.Context, extra time.Duration, attempt func(context.Context) (T, error)) (T, error) {
	var hopeless error
	tell := time.Now().Add(patience.First)
	result, err := retry(ctx, clock.System(), extra, func(ctx context.Context) (T, error) {
		result, err := attempt(ctx)
		if errors.Is(err, ErrRefused) || errors.Is(err, ErrBehind) {
			hopeless, err = err, nil
		} else if what := complaint(err); what != "" && time.Now().After(tell) {
			slog.Warn(what, "error", err)
			tell = time.Now().Add(time.Minute)
		}
		return result, err
	})
	return result, cmp.Or(hopeless, err)
}

// OnThrottle returns b, calling note whenever the store throttles a Put. Retry hides that from its caller.
func OnThrottle(b Bucket, note func()) Bucket { return noting{b, note} }

type noting struct {
	Bucket
	note func()
}

func (n noting) Put(ctx context.Context, key string, data []byte, when Condition) (string, error) {
	etag, err := n.Bucket.Put(ctx, key, data, when)
	if errors.Is(err, ErrThrottled) {
		n.note()
	}
	return etag, err
}
