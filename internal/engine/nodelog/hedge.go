package nodelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
)

const (
	hedgeSamples = 31
	// leastHedgeDelay keeps scheduling noise from doubling the requests to a fast store.
	leastHedgeDelay = 25 * time.Millisecond
	firstHedgeDelay = 500 * time.Millisecond
	// mostHedges are on their way at once. If more slots are late the store is slow, and copies would slow it further.
	mostHedges = 4
)

// hedger saves or checks slots, and sends a second copy of a request that is late. The same bytes twice are harmless.
type hedger struct {
	pace pace
	// timing says that a slot is being timed. One is at a time, or a single stall would set the pace.
	timing atomic.Bool
	// least is the shortest wait for a slot before it is late.
	least time.Duration
	// hedges has a value for each slot that is being sent again.
	hedges chan struct{}
}

func newHedger(least time.Duration) *hedger {
	return &hedger{least: least, hedges: make(chan struct{}, mostHedges)}
}

// pace is the median of the last few times that something took.
type pace struct {
	mu     sync.Mutex
	recent []time.Duration
	median time.Duration
}

func (p *pace) add(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent = append(p.recent[max(len(p.recent)-hedgeSamples+1, 0):], took)
	var room [hedgeSamples]time.Duration
	sorted := append(room[:0], p.recent...)
	slices.Sort(sorted)
	p.median = max(sorted[len(sorted)/2], 1)
}

// typical is zero until there is a time.
func (p *pace) typical() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.median
}

// lately is typical, or more if each of the last three took more. A median needs sixteen to notice
// that the store has slowed, and until then everything would be sent twice.
func (p *pace) lately() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.recent) < 3 {
		return p.median
	}
	return max(p.median, slices.Min(p.recent[len(p.recent)-3:]))
}

// slowTrip is the store's latency if that is so long that a pace would take many seconds to follow it, and otherwise zero.
func slowTrip(s record.Store) time.Duration {
	if latency := s.Latency(); latency >= Heartbeat/2 {
		return latency
	}
	return 0
}

func (h *hedger) delay(s record.Store, size int) time.Duration {
	delay := firstHedgeDelay
	if usual := max(h.pace.lately(), slowTrip(s)); usual > 0 {
		delay = max(2*usual, h.least)
	}
	return delay + time.Duration(size)*bucket.SlowestByte
}

func (h *hedger) save(ctx context.Context, s record.Store, key string, data []byte) error {
	return h.do(ctx, s, len(data), func(ctx context.Context, s record.Store) error { return saveSlot(ctx, s, key, data) })
}

// request may be made twice at once. It retries until its outcome is known or its context ends.
type request func(context.Context, record.Store) error

// do makes a request that sends so many bytes.
func (h *hedger) do(ctx context.Context, s record.Store, size int, send request) error {
	ctx, cancel := context.WithCancel(bucket.First(ctx))
	defer cancel()
	began := s.Clock.Now()
	results := make(chan error, 2)
	go func() { results <- send(ctx, s) }()
	defer s.Clock.AfterFunc(h.delay(s, size), func() { results <- h.keepSending(ctx, s, size, send) })()
	if h.timing.Swap(true) {
		return <-results
	}
	defer h.timing.Store(false)
	err := <-results
	if err == nil {
		h.pace.add(s.Clock.Now() - began)
	}
	return err
}

// keepSending starts afresh at short intervals, so that the log moves soon after an outage of any length.
func (h *hedger) keepSending(ctx context.Context, s record.Store, size int, send request) error {
	select {
	case h.hedges <- struct{}{}:
		defer func() { <-h.hedges }()
	case <-ctx.Done():
	}
	for s.Bucket.Gauge().Hedge(ctx) == nil {
		attempt, cancel := clock.WithTimeout(ctx, s.Clock, Heartbeat+slowTrip(s)+time.Duration(size)*bucket.SlowestByte)
		err := send(attempt, s)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return context.Cause(ctx)
}

func saveSlot(ctx context.Context, s record.Store, key string, data []byte) error {
	for {
		err := createSlot(ctx, s, key, data)
		if !errors.Is(err, bucket.ErrPrecondition) {
			return err
		}
		found, err := s.Get(ctx, key)
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			// A fencer has deleted the log since. Its seal stops the next slot, if not this one.
		case err != nil:
			return err
		// Safeguard: reading back after a 412.
		case bytes.Equal(found.Data, data):
			return nil
		case string(found.Data) == seal:
			return engine.ErrFenced
		default:
			return fmt.Errorf("%w: %s is neither what was sent nor a seal", record.ErrDamaged, key)
		}
	}
}
