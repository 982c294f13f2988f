package outflow

import (
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/feed"
)

const (
	// gatherTime is how long entries wait for others to share their POST.
	gatherTime = 100 * time.Millisecond
	// A POST takes no further entry once its entries weigh postWeight.
	postWeight = 256 << 10
	// maxPosts bounds a node's first tries that are under way.
	maxPosts = 4
	// Each of the two lines of repeats has one POST at a time, not counting those that have taken slowPost and may overlap. With those it has up to maxRepeats.
	slowPost, maxRepeats = 2 * time.Second, 8
	// Once the repeats of so many cells hang, the cause may be a queue at the consumer, which overlapping repeats would keep full.
	swampedAt = 3
)

// afterFailure paces the repeats.
var afterFailure = backoff.Policy{First: 100 * time.Millisecond, Most: 2 * time.Second}

// Sender sends the entries of a node's cells.
type Sender struct {
	Consumer Consumer
	// Taken counts the entries that the consumer has taken, and Failed the POSTs that it has not.
	Taken, Failed atomic.Uint64

	kernel  *kernel.Live
	backlog *backlog
	// hung counts the cells whose POST has been slow to fail for the first time, since one was last taken. One says nothing of the consumer.
	hung atomic.Int64
	// gained rings when the engine's Arrivals have risen, and gains is their last value.
	gained clock.Bell
	gains  atomic.Uint64
}

// Start returns a sender that works until the kernel stops.
func Start(k *kernel.Live) *Sender {
	s := &Sender{kernel: k, backlog: newBacklog(), gained: clock.NewBell()}
	go s.inherit()
	go s.sendFresh()
	go s.sendAgain(&s.backlog.failed)
	go s.sendAgain(&s.backlog.refused)
	return s
}

// Committed has the entries that a transaction has left sent.
func (s *Sender) Committed(c *kernel.Call) {
	if kernel.StateIfAny[hasWork](c) != nil {
		s.backlog.note(c.Cell, c.Calendar.Now())
	}
}

// Report says what waits.
func (s *Sender) Report() control.Feed { return s.backlog.report(s.kernel.Calendar.Now()) }

// await returns true once a bell has rung and then some time has passed, or false once the kernel has stopped.
func (s *Sender) await(bell clock.Bell, then time.Duration) bool {
	select {
	case <-bell:
	case <-s.kernel.Context().Done():
	}
	return s.rest(then)
}

func (s *Sender) rest(d time.Duration) bool {
	return clock.Sleep(s.kernel.Context(), s.kernel.Clock, d) == nil
}

func (s *Sender) sendFresh() {
	fresh := &s.backlog.fresh
	for s.await(fresh.joined, gatherTime) {
		for full := true; full; {
			fresh.posts <- struct{}{}
			var batch []part
			batch, full = s.gather(fresh, postWeight)
			go s.send(fresh, batch)
		}
	}
}

// sendAgain rests between its POSTs while they fail.
func (s *Sender) sendAgain(failed *line) {
	failures := 0
	for s.await(failed.joined, afterFailure.First) {
		for full := true; full; {
			failed.posts <- struct{}{}
			var batch []part
			batch, full = s.gather(failed, s.backlog.room(failed))
			var taken bool
			send := func() { taken = s.send(failed, batch) }
			if s.backlog.mayOverlap(failed, batch) {
				// Safeguard: a repeat that hangs holds up no other.
				if !s.endsWithin(slowPost, send) {
					continue
				}
			} else {
				send()
			}
			left := s.backlog.length(failed)
			if taken || left == 0 {
				failures = 0
				continue
			}
			failures = min(failures+1, 64)
			// The line's cells share the rest, or each would wait that long for every cell ahead of it.
			if !s.rest(max(afterFailure.After(failures)/time.Duration(left), afterFailure.First)) {
				return
			}
		}
	}
}

// endsWithin runs f in another goroutine, and waits for it for no longer than d.
func (s *Sender) endsWithin(d time.Duration, f func()) bool {
	ended := make(chan bool, 2)
	defer s.kernel.Clock.AfterFunc(d, func() { ended <- false })()
	go func() {
		f()
		ended <- true
	}()
	return <-ended
}

// send settles each cell of a batch, and reports false if the consumer has failed. It gives back the caller's place among the line's POSTs.
func (s *Sender) send(l *line, batch []part) bool {
	defer func() { <-l.posts }()
	var saved []part
	var entries []feed.Entry
	for _, p := range batch {
		// Safeguard: an entry leaves only once it is saved.
		if err := kernel.Prove(s.kernel.Context(), p.proof); err != nil {
			s.settle(p.of, time.Time{}, err)
			continue
		}
		saved, entries = append(saved, p), append(entries, p.entries...)
	}
	if len(entries) == 0 {
		return true
	}
	to, err := s.Consumer.awaitURL(s.kernel.Context())
	began := s.kernel.Clock.Now()
	if to != "" {
		err = s.post(to, saved, entries)
	}
	s.backlog.posted(l, saved, s.kernel.Clock.Now()-began, err == nil)
	if err != nil {
		s.Failed.Add(1)
		s.complain(saved[0].of.cell, err)
		for _, p := range saved {
			s.backlog.settle(p.of, time.Time{}, err)
		}
		return false
	}
	s.Taken.Add(uint64(len(entries)))
	for _, p := range saved {
		upTo := p.entries[len(p.entries)-1].Position
		// Safeguard: without a consumer, all of a cell's entries are dropped at once.
		if to == "" {
			upTo = p.end
		}
		go s.remove(p.of, upTo) // It waits for the cell's turn.
	}
	return true
}

// post gives the entries of a batch to the consumer, and notes what a failure says of its cells.
func (s *Sender) post(to string, batch []part, entries []feed.Entry) error {
	began, hungBefore := s.kernel.Clock.Now(), s.hung.Load()
	err := s.Consumer.post(s.kernel.Context(), to, entries, s.kernel.Calendar.Now)
	// Safeguard: cells do not share a POST that hangs again.
	if err != nil && s.kernel.Clock.Now()-began >= slowPost {
		wasAway := max(hungBefore, s.hung.Load()) > 1
		for _, p := range batch {
			if first := s.backlog.limitShare(p.of, shareAfterHang(len(batch), wasAway)); first {
				s.hung.Add(1)
			}
		}
	}
	if err == nil {
		s.hung.Store(0)
	} else if len(batch) == 1 {
		s.backlog.blame(batch[0].of, s.Taken.Load())
	}
	return err
}

// remove waits for no proof. If its commit is lost, the entries are sent again.
func (s *Sender) remove(w *waiting, upTo feed.Position) {
	rest, _, err := kernel.Commit(s.kernel.Context(), s.kernel, sched.Due, w.cell, kernel.Job[time.Time]{Run: func(c *kernel.Call) (time.Time, error) { return remove(c, upTo) }})
	s.settle(w, rest, err)
}

// settle is backlog.settle after the node's own work on a cell. If the cell has moved, its timer has the next holder go on.
func (s *Sender) settle(w *waiting, rest time.Time, err error) {
	if kernel.IsMoved(err) {
		err = nil
	} else if err != nil {
		s.complain(w.cell, err)
	}
	s.backlog.settle(w, rest, err)
}

func (s *Sender) complain(cell string, err error) {
	if s.kernel.Context().Err() == nil {
		s.kernel.Complain("the feed has to wait", cell, err)
	}
}
