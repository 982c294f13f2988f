package governor

import (
	"context"
	"runtime"
	"time"

	"sluice.dev/sluice/internal/base/bytebudget"
	"sluice.dev/sluice/internal/base/clock"
)

// A nap that is over within onTime shows that a core was free. Timers alone are up to a millisecond late.
const nap, onTime = time.Millisecond, 2500 * time.Microsecond

// leftover paces work that is done in chunks. The work always gets an assured rate, and beyond that the time which requests leave.
//
// Each further chunk follows a nap that ended on time. That finds a queue for the processor wherever it is: in this process,
// among the host's others, or behind a quota. The nap also lets in new requests, so none waits for more than a chunk.
type leftover struct {
	clock   clock.Clock
	assured *bytebudget.Budget
	// nappers has a place for each core that may be used.
	nappers chan struct{}
}

func newLeftover(c clock.Clock, assuredRate, cores int) leftover {
	return leftover{c, bytebudget.New(c, assuredRate, min(assuredRate, ChunkBytes)), make(chan struct{}, cores)}
}

// chunk is the most bytes that are worked on at once.
func (l leftover) chunk() int { return l.assured.Burst() }

// take waits until n bytes may be worked on.
func (l leftover) take(ctx context.Context, n int) (err error) {
	for ; n > 0 && err == nil; n -= l.chunk() {
		err = l.takeChunk(ctx, min(n, l.chunk()))
	}
	return err
}

func (l leftover) takeChunk(ctx context.Context, n int) error {
	if cap(l.nappers) == 0 {
		return l.assured.Spend(ctx, n)
	}
	select {
	case l.nappers <- struct{}{}:
		defer func() { <-l.nappers }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for c := l.clock; !l.assured.TrySpend(n); {
		began := c.Now()
		err := clock.Sleep(ctx, c, nap)
		runtime.Gosched() // Go runs a goroutine that was just woken first.
		if err != nil || c.Now()-began <= onTime {
			return err
		}
	}
	return nil
}
