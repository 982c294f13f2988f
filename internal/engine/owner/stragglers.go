package owner

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

const (
	// checkpointPatience, and the time for its bytes, is how long a round waits for one range's checkpoint.
	checkpointPatience = 5 * time.Second
	// With more than mostStragglers it is the whole store that is slow, and more requests would not help.
	mostStragglers = parallelCheckpoints
	// stuckShows is how much later a straggler is reported.
	stuckShows = 25 * time.Second
)

// stragglers are the ranges whose checkpoints go on by themselves, so that a store which fails one range's packs or lease holds up no other's.
// A checkpoint cannot be given up, since its swap may yet land.
type stragglers struct {
	clock clock.Clock

	mu       sync.Mutex
	holdings []*holding
}

// run returns once a checkpoint of so many bytes has ended, or has become a straggler.
func (s *stragglers) run(h *holding, bytes int64, checkpoint func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		checkpoint()
	}()
	_ = clock.Wait(context.Background(), s.clock, checkpointPatience+time.Duration(bytes)*bucket.SlowestByte, done) // That context never ends.
	select {
	case <-done:
		return
	default:
	}
	if !s.add(h) {
		<-done
		return
	}
	go func() {
		<-done
		s.remove(h)
	}()
}

func (s *stragglers) add(h *holding) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.holdings) == mostStragglers {
		return false
	}
	s.holdings = append(s.holdings, h)
	s.mark(h, s.clock.Now())
	return true
}

func (s *stragglers) remove(h *holding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.holdings, h)
	s.holdings = slices.Delete(s.holdings, i, i+1)
	s.mark(h, 0)
}

func (*stragglers) mark(h *holding, since time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stuckSince = since
}

// tailBytes adds up their tails.
func (s *stragglers) tailBytes() (sum int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, size := range sizesOf(s.holdings) {
		sum += size.bytes
	}
	return sum
}
