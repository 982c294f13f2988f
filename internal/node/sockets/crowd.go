package sockets

import (
	"math/rand/v2"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/protocol/link"
)

// longestShared is the size of the longest message for one socket that goes through its crowd, whose other sockets wait behind it.
const longestShared = 4 << 10

// crowd is a gateway's poll for many sockets, as package link describes it. It polls like a subscriber, and has no row.
type crowd struct {
	member
	// floor is its last poll's Floor. level says that this was the poll's Seq too, so that no socket lacks what the crowd has had.
	floor int64
	level bool
}

// reached returns how far all of the crowd's sockets have had their messages.
func (c *crowd) reached() int64 {
	// Safeguard: the outbox keeps what the slowest of a crowd lacks.
	if c.level {
		return c.position
	}
	return c.floor
}

func (h *hub) crowd(id string) *crowd {
	c := h.crowds[id]
	if c == nil {
		c = &crowd{member: member{hub: h, socket: socketdb.Socket{ID: id}, shared: true, plain: true, lastPoll: time.Now()}}
		h.crowds[id] = c
	}
	return c
}

// pollingCrowd returns the crowd whose poll has come, or nil if its life is over.
func (hs *Hubs) pollingCrowd(cell string, poll link.Socket) *member {
	h := hs.cells[cell]
	// Safeguard: a crowd ends with its life.
	if h == nil || h.life != poll.Crowding.Seat.Life {
		return nil
	}
	c := h.crowd(poll.ID)
	c.floor, c.level = int64(poll.Crowding.Floor), poll.Crowding.Floor == poll.Seq
	return &c.member
}

// mayCrowd reports whether the member needs nothing but its messages, every broadcast among them.
func (m *member) mayCrowd() bool {
	return m.plain && m.socket.Phase == socketdb.Open && m.socket.Subscribed >= 0
}

// earnsSeat reports whether the answer to the member's poll is to have one.
func (m *member) earnsSeat() bool {
	return m.willing && m.mayCrowd() && max(m.resume, m.socket.Opened) >= m.hub.end
}

func (m *member) newSeat() link.Seat {
	m.hub.tickets++
	m.seat = link.Seat{Life: m.hub.life, Ticket: m.hub.tickets, Seq: uint64(max(m.resume, m.socket.Opened))}
	return m.seat
}

// offerSeat answers a poll that would otherwise wait alone.
func (m *member) offerSeat() {
	if m.poll != nil && m.earnsSeat() {
		m.answer(polled(nil))
	}
}

// sit has a seat's poll wait, and returns its member. It returns nil if the seat is void.
func (hs *Hubs) sit(cell string, from link.Socket, poll chan *link.Response) *member {
	h := hs.cells[cell]
	if h == nil || h.life != from.Crowding.Seat.Life {
		return nil
	}
	m := h.members[from.ID]
	// Safeguard: a seat is void once its socket has polled again.
	if m == nil || m.seat != from.Crowding.Seat || !m.mayCrowd() {
		return nil
	}
	m.willing = false
	m.answer(polled(nil))
	missed := m.signals.take()
	m.poll, m.in, m.position = poll, h.crowd(from.Crowding.Crowd), int64(m.seat.Seq)
	m.unread, m.signals, m.signalled = nil, signalQueue{}, false
	delete(h.loners, from.ID)
	for _, message := range missed {
		m.signal(message, time.Now())
	}
	return m
}

// rise has a member leave its crowd, if it is in one, and tells its gateway.
func (m *member) rise() {
	if m.in != nil {
		m.position = m.reached()
		m.resume, m.in = m.position, nil
		m.hub.loners[m.socket.ID] = m
		m.answer(polled(nil))
	}
}

// reached returns how far the member is known to have had its messages.
func (m *member) reached() int64 {
	if m.in != nil {
		return max(m.position, m.in.reached())
	}
	return m.position
}

// disperse begins a new life, without crowds. Their polls get the response.
func (h *hub) disperse(response *link.Response) {
	h.life = rand.Uint64() | 1
	for _, c := range h.crowds {
		c.answer(response)
	}
	clear(h.crowds)
	for _, m := range h.members {
		m.rise()
	}
}

// dropSilentCrowds forgets those that have not polled for so long.
func (h *hub) dropSilentCrowds(silence time.Duration) {
	for id, c := range h.crowds {
		if c.silence() > silence {
			delete(h.crowds, id)
		}
	}
	for _, m := range h.members {
		if m.in != nil && h.crowds[m.in.socket.ID] != m.in {
			m.rise()
		}
	}
}

// HungUp notes that a socket's gateway is done with it. Its end then disperses no crowd.
func (hs *Hubs) HungUp(cell, id string) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.cells[cell]; h != nil && h.members[id] != nil {
		m := h.members[id]
		m.rise()
		m.seat, m.willing = link.Seat{}, false
	}
}
