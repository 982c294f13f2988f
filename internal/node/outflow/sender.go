package outflow

import (
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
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
	// maxPosts bounds a node's first tries that are under way. Two more POSTs may be repeats.
	maxPosts = 4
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
	// gained rings when the engine's Gains have risen, and gains is their last value.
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
	fresh, posts := &s.backlog.fresh, make(chan struct{}, maxPosts)
	for s.await(fresh.joined, gatherTime) {
		for full := true; full; {
			posts <- struct{}{}
			var batch []part
			batch, full = s.gather(fresh, postWeight)
			go func() {
				defer func() { <-posts }()
				s.send(batch)
			}()
		}
	}
}

// sendAgain makes its POSTs smaller while they fail. So a consumer that is away gets one entry now and then, and an entry that it refuses is soon sent alone.
func (s *Sender) sendAgain(failed *line) {
	room, failures := int64(postWeight), 0
	for s.await(failed.joined, afterFailure.First) {
		for full := true; full; {
			var batch []part
			batch, full = s.gather(failed, room)
			taken := s.send(batch)
			left := s.backlog.length(failed)
			if taken || left == 0 {
				room, failures = min(2*room, postWeight), 0
				continue
			}
			room, failures = max(weightOf(batch)/4, feeddb.Weight(0)), min(failures+1, 64)
			// The line's cells share the rest, or each would wait that long for every cell ahead of it.
			if !s.rest(max(afterFailure.After(failures)/time.Duration(left), afterFailure.First)) {
				return
			}
		}
	}
}

// part is one cell's share of a POST.
type part struct {
	of      *waiting
	entries []feed.Entry
	weight  int64
	proof   engine.Proof
}

func weightOf(batch []part) (weight int64) {
	for _, p := range batch {
		weight += p.weight
	}
	return weight
}

// gather reads the entries of a line's first cells. It reports whether it has stopped for lack of room or time.
func (s *Sender) gather(l *line, room int64) (batch []part, full bool) {
	repeats := l != &s.backlog.fresh
	for began := time.Now(); room > 0 && time.Since(began) < gatherTime; {
		w := s.backlog.next(l)
		if w == nil {
			return batch, false
		}
		p, err := s.read(w.cell, room)
		if len(p.entries) == 0 || err != nil {
			defer s.settle(w, time.Time{}, err) // A cell that cannot be read must not come again in this round.
			continue
		}
		s.backlog.date(w, p.entries[0].At)
		// A repeat passes its room only for a lone entry. Or else a long one would keep it from shrinking.
		overflows := repeats && p.weight > room
		if overflows && len(p.entries) == 1 && len(batch) > 0 {
			s.backlog.putBack(l, w)
			break
		}
		// While a gap waits behind others, it stands for later refusals too. Once it is first, the outbox has room again.
		if last := len(p.entries) - 1; last > 0 && (overflows || p.entries[last].Kind == feed.Gap) {
			p.entries, p.weight = p.entries[:last], p.weight-feeddb.Weight(len(p.entries[last].Payload))
		}
		p.of, room = w, room-p.weight
		batch = append(batch, p)
	}
	return batch, true
}

func (s *Sender) read(cell string, room int64) (part, error) {
	p, proof, err := kernel.Read(s.kernel.Context(), s.kernel, sched.Due, cell, kernel.ReadJob[part]{Job: kernel.Job[part]{Run: func(c *kernel.Call) (p part, err error) {
		p.entries, p.weight, err = feeddb.Of(c.DB).First(room)
		return p, err
	}}})
	for i := range p.entries {
		p.entries[i].Cell = cell
	}
	p.proof = proof
	return p, err
}

// send settles each cell of a batch, and reports false if the consumer has failed.
func (s *Sender) send(batch []part) bool {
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
	if err := s.Consumer.take(s.kernel.Context(), entries, s.kernel.Calendar.Now); err != nil {
		s.Failed.Add(1)
		s.complain(saved[0].of.cell, err)
		if len(saved) == 1 {
			s.backlog.blame(saved[0].of, s.Taken.Load())
		}
		for _, p := range saved {
			s.backlog.settle(p.of, time.Time{}, err)
		}
		return false
	}
	s.Taken.Add(uint64(len(entries)))
	for _, p := range saved {
		go s.remove(p.of, p.entries[len(p.entries)-1].Position) // It waits for the cell's turn.
	}
	return true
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
