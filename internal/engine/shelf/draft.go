package shelf

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/lease"
)

// No call to a disk can be cancelled, so those that a request may wait for are made by goroutines that can be left behind.

const (
	// diskPatience is how long one step may take. The disk then counts as hung, and is given no more until that step has ended.
	diskPatience = 5 * time.Second
	stepBytes    = 256 << 10
)

var (
	// ErrHung means that the disk has not answered in time. It says nothing against the copy.
	ErrHung      = errors.New("the disk does not answer")
	errAbandoned = errors.New("the copy is no longer wanted")
)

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

// draft is a copy that is being written. It passes its bytes to an errand, a step at a time.
type draft struct {
	errand
	steps  chan step
	buffer []byte
	// failure, once set, is returned for good. The errand may then still read buffer.
	failure error
}

// step is some of a copy's bytes. The last one names it.
type step struct {
	data []byte
	pack *lease.Pack
}

// Write adds the pack that fill writes and then names. It fails if the disk hangs, and the copy may then still appear.
func (s *Shelf) Write(fill func(io.Writer) (lease.Pack, error)) error {
	if s.isHung() {
		return ErrHung
	}
	steps := make(chan step, 1)
	d := &draft{steps: steps, errand: s.startErrand(func(stepDone func()) error { return s.writeSteps(steps, stepDone) })}
	p, err := fill(d)
	if err == nil {
		err = d.send(&p)
	}
	close(steps)
	if err != nil && d.failure == nil {
		_ = d.await() // The draft is then gone.
	}
	return err
}

func (d *draft) Write(data []byte) (written int, _ error) {
	for d.failure == nil && written < len(data) {
		n := min(len(data)-written, stepBytes-len(d.buffer))
		d.buffer, written = append(d.buffer, data[written:written+n]...), written+n
		if len(d.buffer) == stepBytes {
			_ = d.send(nil) // It sets failure.
		}
	}
	return written, d.failure
}

func (d *draft) send(last *lease.Pack) error {
	if d.failure == nil {
		d.steps <- step{d.buffer, last}
		d.failure, d.buffer = d.await(), d.buffer[:0]
	}
	return d.failure
}

func (s *Shelf) writeSteps(steps <-chan step, stepDone func()) error {
	name := fmt.Sprintf("draft-%d", s.drafts.Add(1))
	var p lease.Pack
	err := s.disk.Write(name, func(w io.Writer) error {
		for next := range steps {
			if _, err := w.Write(next.data); err != nil {
				return err
			}
			if next.pack != nil {
				p = *next.pack
				return nil
			}
			stepDone()
		}
		return errAbandoned
	})
	if err == nil {
		err = s.disk.Rename(name, p.FileName())
	}
	if err != nil {
		_ = s.disk.Remove(name) // It may not exist.
		return err
	}
	s.add(p)
	return nil
}
