package sockets

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/link"
)

// Server is the part of sockets that needs the live kernel: it takes in clients' messages, and gives gateways those that are saved.
type Server struct {
	kernel  *kernel.Live
	hubs    *Hubs
	sampler kernel.Sampler
	// firstPasses bounds the hubs that are starting. A handoff starts thousands, and requests must not queue behind them.
	firstPasses chan struct{}
}

// NewServer returns one that works until the kernel stops.
func NewServer(k *kernel.Live, hubs *Hubs, sampler kernel.Sampler) *Server {
	return &Server{kernel: k, hubs: hubs, sampler: sampler, firstPasses: make(chan struct{}, threads.Cores()/2+1)}
}

// Committed has a cell's hub look at what a transaction has left for it.
func (s *Server) Committed(c *kernel.Call) {
	if work := kernel.StateIfAny[hasWork](c); work != nil {
		if work.opened != "" {
			s.hubs.enrol(c.Cell, work.opened)
		}
		s.notify(c.Cell)
	}
}

// Receive waits until a socket has saved messages numbered above the poll's Seq, or signals.
func (s *Server) Receive(ctx context.Context, r *link.Request) *link.Response {
	poll := make(chan *link.Response, 1)
	m := s.place(r.Cell, r.Socket, poll)

	select {
	case response := <-poll:
		return response
	case <-ctx.Done():
	}
	s.hubs.mu.Lock()
	defer s.hubs.mu.Unlock()
	if m != nil && m.poll == poll {
		m.poll, m.lastPoll = nil, time.Now()
		m.rise()
		if r.SenderHeard != nil && time.Since(r.SenderHeard()) > s.hubs.patrolEvery() { // The poll has long outlasted its gateway.
			m.lastPoll = m.lastPoll.Add(-min(time.Since(r.SenderHeard()), s.hubs.OrphanAfter/2)) // It may be this node that has stood still.
			s.noteSilence(m.hub, m)
		}
	}
	return polled(nil)
}

// place has a poll wait with the member that it returns, or answers it.
func (s *Server) place(cell string, from link.Socket, poll chan *link.Response) (m *member) {
	s.hubs.mu.Lock()
	defer s.hubs.mu.Unlock()
	switch from.Crowding.Crowd {
	case "":
		m = s.hubs.caller(cell, from.ID)
	case from.ID:
		if m = s.hubs.pollingCrowd(cell, from); m == nil {
			poll <- socketGone
			return nil
		}
	default:
		if m = s.hubs.sit(cell, from, poll); m == nil {
			poll <- polled(nil)
		}
		return m
	}
	m.take(from, poll)
	// Safeguard: a poll gets what the pass under way has found.
	if !m.plain || m.resume < m.hub.end || m.poll != nil && m.hub.pumping {
		s.wantPass(m)
	}
	return m
}

// wantPass sees to it that a pass looks at a member. One that is under way does so by itself, if it knows of the member.
func (s *Server) wantPass(m *member) {
	if h := m.hub; !m.plain || !h.pumping || m.lastLook != h.changes.looks {
		s.notifyHub(h)
	}
}

// notify has a cell's hub look at its sockets and its outbox again.
func (s *Server) notify(cell string) {
	s.hubs.mu.Lock()
	defer s.hubs.mu.Unlock()
	s.notifyHub(s.hubs.hub(cell))
}

func (s *Server) notifyHub(h *hub) {
	h.notified = true
	if !h.pumping {
		h.pumping = true
		go s.pump(h)
	}
}

// rest ends the pump. It drops an empty hub, and has any other look out for orphans and for a large outbox.
func (s *Server) rest(h *hub) {
	h.pumping = false
	if len(h.members) == 0 {
		delete(s.hubs.cells, h.cell)
		h.disperse(socketGone)
		h.unwatch()
	} else if h.patrol == nil {
		h.patrol = time.AfterFunc(s.hubs.patrolEvery(), func() { s.patrol(h) })
	}
}

func (s *Server) patrol(h *hub) {
	s.hubs.mu.Lock()
	defer s.hubs.mu.Unlock()
	if s.hubs.cells[h.cell] != h {
		return
	}
	h.patrol.Reset(s.hubs.patrolEvery())
	if h.kept > idleOutboxBytes {
		s.startJob(h, &h.trimming, s.hubs.trimJob())
	}
	h.dropSilentCrowds(s.hubs.patrolEvery())
	for _, m := range h.members {
		if s.hubs.orphaned(m) {
			s.notifyHub(h)
			return
		}
		s.noteSilence(h, m)
	}
}

// noteSilence has the cell's notes brought up to date, if they are wrong about a member.
func (s *Server) noteSilence(h *hub, m *member) {
	if s.hubs.misnoted(m) {
		s.startJob(h, &h.noting, s.hubs.silenceJob(h))
	}
}
