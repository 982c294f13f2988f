package sockets

import (
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

const jobRetry = time.Second

var pumpBackoff = backoff.Policy{First: 100 * time.Millisecond, Most: 1600 * time.Millisecond}

// pump makes passes until the hub is no longer notified. Each waits for its proof,
// so a busy cell gets about one for each round trip to the store.
func (s *Server) pump(h *hub) {
	hs := s.hubs
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for failures := 0; h.notified; {
		h.notified = false
		first := h.tenure == nil
		hs.mu.Unlock()
		held := s.kernel.Scheduler.Memory.Reserve()
		p, err := s.makePass(h, first, held)
		if err != nil {
			held.Release()
		}
		gone := kernel.IsMoved(err) || s.kernel.Context().Err() != nil
		if err != nil && !gone {
			failures++
			_ = clock.Sleep(s.kernel.Context(), clock.System(), pumpBackoff.After(failures))
		}
		hs.mu.Lock()
		switch {
		case gone:
			moved := &link.Response{Outcome: link.Moved}
			if kernel.IsMoved(err) {
				moved = kernel.OutcomeOf(err)
			}
			h.disperse(moved)
			h.changes.note(socketdb.AnyRow)
			for id := range h.members {
				hs.dismiss(h, id, moved)
			}
		case err != nil:
			for id, m := range h.members {
				if s.hubs.orphaned(m) {
					h.changes.note(id)
					hs.dismiss(h, id, kernel.OutcomeOf(err))
				}
			}
			h.notified = len(h.members) > 0
		default:
			failures = 0
			s.deliver(h, p)
		}
	}
	s.rest(h)
}

func (s *Server) makePass(h *hub, first bool, held *sched.Reservation) (*pass, error) {
	makeRoom := func() {}
	if first {
		makeRoom = sched.TakePlace(s.firstPasses, 5*time.Millisecond)
	}
	p, proof, err := s.commitPass(h, held)
	makeRoom()
	if err != nil {
		return nil, err
	}
	return p, kernel.Prove(s.kernel.Context(), proof)
}

// commitPass is neither refused nor kept for long by the cell's queue, which a crowd's messages can keep full.
func (s *Server) commitPass(h *hub, held *sched.Reservation) (*pass, engine.Proof, error) {
	job := kernel.Job[*pass]{Arrived: time.Now(), Run: func(c *kernel.Call) (*pass, error) { return s.look(c, h, held) }}
	turn, err := s.kernel.Scheduler.EnterAhead(s.kernel.Context(), h.cell)
	if err != nil {
		return nil, nil, err
	}
	defer turn.Leave()
	return kernel.CommitInTurn(s.kernel.Context(), s.kernel, turn, job)
}

var socketGone = &link.Response{Outcome: link.Answered, Status: http.StatusGone}

// deliver acts on a pass that is proved.
func (s *Server) deliver(h *hub, p *pass) {
	if p.whole {
		h.disperse(socketGone)
	}
	for _, id := range p.gone {
		s.hubs.dismiss(h, id, socketGone)
	}
	p.seen()
	h.end, h.kept = p.end, p.kept
	h.watch(p.tenure, func() { s.notify(h.cell) })
	unread := false
	for _, at := range p.places {
		m := at.member
		if m == nil {
			m = s.hubs.memberFor(h, at.socket, p.age)
		}
		m.socket, m.plain, m.unread = at.socket, !at.socket.Drain && at.socket.Phase != socketdb.Overrun, nil
		m.see()
		if !m.mayCrowd() {
			m.rise()
		}
		if m.in == nil {
			s.serve(m, at, p)
		}
		unread = unread || m.unread != nil
	}
	s.hubs.keep(h, p.held, unread)
}

// serve gives a member what a pass has for it.
func (s *Server) serve(m *member, at place, p *pass) {
	h, socket := m.hub, m.socket
	// A restore ends sockets, and the numbers of the messages then begin again.
	// Safeguard: a socket that has ended gets no message.
	if socket.Phase != socketdb.Overrun && socket.Phase != socketdb.Ended && (m.poll != nil || at.waits(p.end)) {
		m.unread, m.unreadFrom = p.batches[at.position], at.position
	}
	if m.drained(at, p.end) && socket.Phase == socketdb.Open {
		s.startJob(h, &m.busy, s.hubs.drainJob(socket.ID))
	}
	switch {
	case !m.shared && s.hubs.orphaned(m) || socket.Phase == socketdb.Ended:
		s.startJob(h, &m.busy, CloseJob(socket.ID))
	case m.poll == nil && socket.Drain && m.signalled && !at.busy && m.hasHadAll(p.end): // While signals keep coming, no poll waits.
		s.startJob(h, &m.busy, s.hubs.drainJob(socket.ID))
	case m.poll == nil:
	case socket.Phase == socketdb.Overrun:
		m.answer(socketGone)
	case m.offer():
	case m.had() < p.end:
		h.notified = true
	case socket.Drain && !at.busy: // Otherwise OnDrain may have run since the pass looked, and have sent more.
		s.startJob(h, &m.busy, s.hubs.drainJob(socket.ID))
	default:
		m.position = m.had()
	}
	if m.starved && m.had() >= p.end { // None of the messages was for it.
		m.starved = false
		m.offerSignals()
	}
	m.offerSeat()
}

// keep holds a pass's memory while some of its messages are unread, until the next pass or for pollGap.
func (hs *Hubs) keep(h *hub, held *sched.Reservation, unread bool) {
	if h.unread != nil {
		h.unread.Release()
	}
	h.unread = held
	if !unread {
		held.Release()
		return
	}
	time.AfterFunc(pollGap, func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		held.Release()
		if h.unread == held {
			for _, m := range h.members {
				m.unread = nil
			}
		}
	})
}

// startJob runs a job unless one is on its way, which busy says. A later pass starts it again if it is still needed.
func (s *Server) startJob(h *hub, busy *bool, j kernel.Job[reply.Answer]) {
	if *busy {
		return
	}
	*busy = true
	go func() {
		if _, _, err := kernel.Commit(s.kernel.Context(), s.kernel, sched.Request, h.cell, j); err != nil {
			_ = clock.Sleep(s.kernel.Context(), clock.System(), jobRetry)
		}
		s.hubs.mu.Lock()
		defer s.hubs.mu.Unlock()
		*busy = false
		s.notifyHub(s.hubs.hub(h.cell))
	}()
}
