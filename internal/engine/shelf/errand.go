package shelf

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// No call to a disk can be cancelled, so those that a request may wait for are made by goroutines that can be left behind.

// diskPatience is how long one step may take. The disk then counts as hung, and is given no more until that step has ended.
const diskPatience = 5 * time.Second

// ErrHung means that the disk has not answered in time. It says nothing against the copy.
var ErrHung = errors.New("the disk does not answer")

// errand is work for the disk.
type errand struct {
	clock clock.Clock
	// hung counts it while it outlasts diskPatience.
	hung *atomic.Int64
	// outcomes has room for that of a step which nobody waits for, and for the last.
	outcomes chan error
	ended    chan struct{}
}

// startErrand runs work, which may report on steps before its last. AwaitWrites waits for it even if its caller has not.
func (s *Shelf) startErrand(work func(stepDone func()) error) errand {
	return s.start(&s.hung, s.beginWrite(), work)
}

func (s *Shelf) start(hung *atomic.Int64, end func(), work func(stepDone func()) error) errand {
	e := errand{s.clock, hung, make(chan error, 2), make(chan struct{})}
	go func() {
		err := work(func() { e.outcomes <- nil })
		end()
		close(e.ended)
		e.outcomes <- err
	}()
	return e
}

// await returns the outcome of the next step, or ErrHung.
func (e errand) await() error {
	late := make(chan struct{})
	defer e.clock.AfterFunc(diskPatience, func() { close(late) })()
	select {
	case err := <-e.outcomes:
		return err
	case <-late:
	}
	e.hung.Add(1)
	go func() {
		<-e.ended
		e.hung.Add(-1)
	}()
	return ErrHung
}

func (s *Shelf) isHung() bool { return s.hung.Load() > 0 }

// AwaitWrites returns once every Write and Drop that had begun has ended.
func (s *Shelf) AwaitWrites(ctx context.Context) error {
	s.mu.Lock()
	writes := slices.Clone(s.writes)
	s.mu.Unlock()
	for _, ended := range writes {
		select {
		case <-ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *Shelf) beginWrite() (end func()) {
	ended := make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, ended)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writes = slices.DeleteFunc(s.writes, func(other chan struct{}) bool { return other == ended })
		close(ended)
	}
}
