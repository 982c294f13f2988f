package shelf

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	stepBytes   = 256 << 10
	putPatience = 2 * time.Second
)

var errAbandoned = errors.New("the copy is no longer wanted")

// Draft is the copy of a pack that is being made, and has no name yet. It is written all the pack's bytes, and keeps the pages that are
// wanted. A full, broken or hung disk is no error: the copy then lacks pages, or there is none. It must be finished or discarded.
type Draft struct {
	shelf *Shelf
	// A draft passes its bytes to an errand, a step at a time.
	errand errand
	steps  chan step
	wanted sparse.Pages
	// buffer has the bytes from offset on.
	buffer []byte
	offset int64
	// failed says that the errand takes no more steps. It may still read buffer.
	failed bool
}

// step is some of a pack's bytes, and the spans of them to keep. The last one names the pack.
type step struct {
	offset int64
	data   []byte
	spans  []sparse.Span
	pack   *lease.Pack
}

// Draft begins one.
func (s *Shelf) Draft() *Draft {
	d := &Draft{shelf: s, steps: make(chan step, 1), failed: s.isHung()}
	if !d.failed {
		d.errand = s.startErrand(func(stepDone func()) error { return s.writeSteps(d.steps, stepDone) })
	}
	return d
}

// Want is called before some bytes are written, if they are to be kept.
func (d *Draft) Want(span sparse.Span) { d.wanted.Add(span) }

// Write never fails.
func (d *Draft) Write(data []byte) (int, error) {
	for rest := data; !d.failed && len(rest) > 0; {
		n := min(len(rest), stepBytes-len(d.buffer))
		if d.buffer, rest = append(d.buffer, rest[:n]...), rest[n:]; len(d.buffer) == stepBytes {
			d.send(nil)
		}
	}
	return len(data), nil
}

// Finish makes the draft the copy of p. If the disk hangs, the copy may appear later.
func (d *Draft) Finish(p lease.Pack) {
	if !d.failed {
		d.send(&p)
	}
	close(d.steps)
}

// Discard deletes the draft.
func (d *Draft) Discard() {
	if close(d.steps); !d.failed {
		_ = d.errand.await() // The file is then gone.
	}
}

func (d *Draft) send(last *lease.Pack) {
	next := step{offset: d.offset, data: d.buffer, pack: last}
	d.offset += int64(len(d.buffer))
	next.spans = slices.Collect(d.wanted.Within(sparse.Span{From: next.offset, To: d.offset}))
	if len(next.spans) > 0 || last != nil {
		d.steps <- next
		d.failed = d.errand.await() != nil
	}
	d.buffer = d.buffer[:0]
}

// draftFile is the errand's side of a Draft.
type draftFile struct {
	shelf    *Shelf
	pages    sparse.Pages
	reserved int64
}

func (s *Shelf) writeSteps(steps <-chan step, stepDone func()) error {
	name, f := fmt.Sprintf("draft-%d", s.drafts.Add(1)), draftFile{shelf: s}
	p, err := f.fill(name, steps, stepDone)
	if err == nil {
		err = s.disk.Rename(name, p.FileName())
	}
	if err != nil {
		_ = s.disk.Remove(name) // It may not exist.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reserved -= f.reserved; err == nil {
		s.forget(s.copies[p])
		c := s.enter(p)
		s.change(c, func() { c.pages, c.spared[0] = f.pages, f.pages.Clone() })
	}
	return err
}

func (f *draftFile) fill(name string, steps <-chan step, stepDone func()) (none lease.Pack, _ error) {
	file, err := f.shelf.disk.Create(name)
	if err != nil {
		return none, err
	}
	defer file.Close()
	for next := range steps {
		for _, span := range next.spans {
			if f.shelf.reserve(span.Len()) != nil {
				continue
			}
			f.reserved += span.Len()
			f.pages.Add(span)
			if _, err := file.WriteAt(next.data[span.From-next.offset:span.To-next.offset], span.From); err != nil {
				return none, err
			}
		}
		switch {
		case next.pack == nil:
			stepDone()
		case f.pages.Empty():
			return none, ErrNoRoom
		default:
			return *next.pack, nil
		}
	}
	return none, errAbandoned
}

// Put adds a pack that is in memory. A full or broken disk is no error: the store has the pack.
// Nor is one that hangs waited for, and it is given no more until it has caught up.
func (s *Shelf) Put(p lease.Pack, data []byte) {
	if s.overdue.Load() > 0 || int64(len(data)) != p.Size {
		return
	}
	written, d := make(chan struct{}), s.Draft()
	go func() {
		defer close(written)
		d.Want(whole(p))
		_, _ = d.Write(data) // It never fails.
		d.Finish(p)
	}()
	_ = clock.Wait(context.Background(), s.clock, putPatience, written) // That context never ends.
	select {
	case <-written:
	default:
		s.overdue.Add(1)
		go func() {
			<-written
			s.overdue.Add(-1)
		}()
	}
}
