package purging

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// An erased cell is swept for again after 1, 2, 4 and so on of these ticks, up to lastLateTick. The engine's hourly sweeps come sooner from then on.
const lateTick, lastLateTick = 10 * time.Second, 512

// lateSweeper deletes the uploads that land after their cell's purge has stopped waiting for them.
type lateSweeper struct {
	kernel *kernel.Live
	sweep  func(context.Context, []keyspace.Hash) error

	mu sync.Mutex
	// ticks counts, for each cell's hash, those since its purge last asked for this sweep. A goroutine runs while it is not nil.
	ticks map[keyspace.Hash]int
}

func (s *lateSweeper) watch(erased []keyspace.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticks == nil {
		s.ticks = map[keyspace.Hash]int{}
		go s.run()
	}
	for _, hash := range erased {
		s.ticks[hash] = 0
	}
}

func (s *lateSweeper) run() {
	ctx := s.kernel.Context()
	for more := true; more && clock.Sleep(ctx, s.kernel.Clock, lateTick) == nil; {
		var due []keyspace.Hash
		due, more = s.tick()
		if len(due) == 0 {
			continue
		}
		if err := s.sweep(ctx, due); err != nil && ctx.Err() == nil {
			slog.Warn("could not delete what has landed after a purge", "error", err)
		}
	}
}

// tick returns the cells that are due, and whether any will be again.
func (s *lateSweeper) tick() (due []keyspace.Hash, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for hash, before := range s.ticks {
		now := before + 1
		s.ticks[hash] = now
		if isPowerOfTwo := now&before == 0; isPowerOfTwo {
			due = append(due, hash)
		}
		if now == lastLateTick {
			delete(s.ticks, hash)
		}
	}
	if len(s.ticks) == 0 {
		s.ticks = nil
	}
	return due, s.ticks != nil
}

// sweepHeld is Engine.SweepPacks for cells of which some may have moved. Their next holders sweep early in their tenure.
func sweepHeld(ctx context.Context, e engine.Engine, erased []keyspace.Hash) error {
	err := e.SweepPacks(ctx, erased...)
	switch half := len(erased) / 2; {
	case !kernel.IsMoved(err):
		return err
	case half > 0:
		return errors.Join(sweepHeld(ctx, e, erased[:half]), sweepHeld(ctx, e, erased[half:]))
	}
	return nil
}
