package outflow

import (
	"math"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/feed"
)

// part is one cell's share of a POST.
type part struct {
	of      *waiting
	entries []feed.Entry
	weight  int64
	// end is the position of the cell's last entry, which may have had no room.
	end   feed.Position
	proof engine.Proof
}

func weightOf(batch []part) (weight int64) {
	for _, p := range batch {
		weight += p.weight
	}
	return weight
}

// gather reads the entries of a line's first cells. It reports whether it has stopped for lack of room or time.
func (s *Sender) gather(l *line, room int64) (batch []part, full bool) {
	repeats, most := l != &s.backlog.fresh, math.MaxInt
	for began := time.Now(); room > 0 && len(batch) < most && time.Since(began) < gatherTime; {
		w, share := s.backlog.next(l)
		if w == nil {
			return batch, false
		}
		if len(batch) >= share {
			s.backlog.putBack(l, w)
			break
		}
		var p part
		var err error
		read, left := make(chan struct{}), room
		// Safeguard: a cell that is slow to read holds up no other.
		if !s.endsWithin(gatherTime, func() { defer close(read); p, err = s.read(w, left, repeats) }) {
			go func() {
				<-read
				s.sendLate(l, p, err)
			}()
			break
		}
		if len(p.entries) == 0 || err != nil {
			defer s.settle(w, time.Time{}, err) // A cell that cannot be read must not come again in this round.
			continue
		}
		if repeats && p.weight > room && len(batch) > 0 {
			s.backlog.putBack(l, w)
			break
		}
		batch, room, most = append(batch, p), room-p.weight, min(most, share)
	}
	return batch, true
}

// sendLate gives a POST of its own to a cell that gather has not waited for. err is that of its read.
func (s *Sender) sendLate(l *line, p part, err error) {
	if len(p.entries) == 0 || err != nil {
		s.settle(p.of, time.Time{}, err)
		return
	}
	l.posts <- struct{}{}
	s.send(l, []part{p})
}

// read returns what a cell has for a POST that has so much room.
func (s *Sender) read(w *waiting, room int64, repeats bool) (part, error) {
	p, proof, err := kernel.Read(s.kernel.Context(), s.kernel, sched.Due, w.cell, kernel.ReadJob[part]{Job: kernel.Job[part]{Run: func(c *kernel.Call) (p part, _ error) {
		outbox := feeddb.Of(c.DB)
		end, err := outbox.End()
		if p.end = end.Position; err == nil {
			p.entries, p.weight, err = outbox.First(room)
		}
		return p, err
	}}})
	if p.of, p.proof = w, proof; len(p.entries) == 0 || err != nil {
		return p, err
	}
	for i := range p.entries {
		p.entries[i].Cell = w.cell
	}
	s.backlog.date(w, p.entries[0].At)
	// A repeat passes its room only for a lone entry. Or else a long one would keep it from shrinking.
	// While a gap waits behind others, it stands for later refusals too. Once it is first, the outbox has room again.
	if last := len(p.entries) - 1; last > 0 && (repeats && p.weight > room || p.entries[last].Kind == feed.Gap) {
		p.entries, p.weight = p.entries[:last], p.weight-feeddb.Weight(len(p.entries[last].Payload))
	}
	return p, nil
}
