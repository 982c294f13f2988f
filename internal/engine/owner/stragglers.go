package owner

import (
	"context"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/clock"
)

// With more than mostStragglers it is the whole store that is slow, and more requests would not help.
const mostStragglers = parallelCheckpoints

// stragglers are the checkpoints that go on by themselves, so that a store which fails one range's packs or lease holds up no other's.
// A checkpoint cannot be given up, since its swap may yet land.
type stragglers struct {
	clock  clock.Clock
	places *semaphore.Weighted
}

// run returns once a checkpoint of so many bytes has ended, or has become a straggler.
func (s stragglers) run(bytes int64, checkpoint func()) {
	work := startTask(func() error {
		checkpoint()
		return nil
	})
	_ = clock.Wait(context.Background(), s.clock, stuckPatience(bytes), work.done) // That context never ends.
	if work.ended() || !s.places.TryAcquire(1) {
		<-work.done
		return
	}
	go func() {
		<-work.done
		s.places.Release(1)
	}()
}
