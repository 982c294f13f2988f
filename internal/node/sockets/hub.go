package sockets

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// idleOutboxBytes is the most that a cell which has stopped sending keeps of what it has delivered.
const idleOutboxBytes = 256 << 10

var errSocketMemory = fmt.Errorf("%w: it has as many sockets as its limits.memory holds", sched.ErrOverloaded)

// Hubs has a hub for each cell that has sockets. Hubs hold nothing that matters
// if it is lost: a cell's next owner rebuilds its hub from the gateways' polls, and writes nothing.
type Hubs struct {
	// OrphanAfter is how long a socket may go without a gateway asking for its messages before it is closed.
	OrphanAfter time.Duration
	// Refill, if set, is asked before App.OnDrain. It reports whether Sluice itself was waiting to send the socket more.
	Refill func(c *kernel.Call, socket string) (bool, error)
	// sockets counts the members of all hubs.
	sockets atomic.Int64
	// mu guards the hubs and their members too.
	mu    sync.Mutex
	cells map[string]*hub
	// admitted has the sockets that handlers have opened, and that are no members yet.
	admitted map[string]admission
}

// admission holds a place under the node's limit until its call ends.
type admission struct {
	cell string
	call context.Context
}

// hub takes messages from a cell's outbox to the gateways that wait for them. It
// has a goroutine, the pump, only while there is something to look at.
type hub struct {
	cell    string
	members map[string]*member
	// loners has the members that are in no crowd. A pass looks at those, at the crowds and at the changes, and at no other socket.
	loners  map[string]*member
	crowds  map[string]*crowd
	changes changes
	// life is as in link.Seat, and zero before the first pass. tickets counts the seats that were offered.
	life, tickets uint64
	// end is where the outbox ended at the last pass, and kept how much was in it.
	end, kept int64
	// trimming says that a trimJob is on its way, and noting that a silenceJob is.
	trimming, noting bool
	// pumping says that the pump runs, and notified that it must make another pass.
	pumping, notified bool
	// tenure is the one whose end notifies the hub, until unwatch is called.
	tenure  context.Context
	unwatch func() bool
	patrol  *time.Timer
	// unread pays for the members' unread messages.
	unread *sched.Reservation
}

// NewHubs returns none.
func NewHubs() *Hubs {
	return &Hubs{OrphanAfter: link.OrphanAfter, cells: map[string]*hub{}, admitted: map[string]admission{}}
}

// Sockets counts those of all cells.
func (hs *Hubs) Sockets() int { return int(hs.sockets.Load()) }

func (hs *Hubs) has(cell string) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.cells[cell] != nil
}

// admit holds a place for a call's socket, or refuses it. The last few of a node's are kept for cells that have few.
// Sockets that move in with their cells are never refused.
func (hs *Hubs) admit(c *kernel.Call, id string) error {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	limit := min(c.Limits.Sockets, socketsThatFit(c.Limits.MemoryBytes, len(hs.cells)))
	reserve, own := limit/128, 0
	if h := hs.cells[c.Cell]; h != nil {
		own = len(h.members)
	}
	free := limit - int(hs.sockets.Load())
	for other, a := range hs.admitted {
		if a.call.Err() != nil {
			delete(hs.admitted, other)
		} else if other != id {
			if free--; a.cell == c.Cell {
				own++
			}
		}
	}
	switch full := free <= min(own, reserve); {
	case full && limit < c.Limits.Sockets:
		return errSocketMemory
	case full:
		return fmt.Errorf("%w of %d sockets", kernel.ErrSocketLimit, limit)
	case !c.Rehearsing():
		hs.admitted[id] = admission{c.Cell, c.Context()}
	}
	return nil
}

// Sockets and their cells get one of memoryParts. Their costs were measured: journal/bug-sockets-outgrow-a-small-node.md.
const socketBytes, cellBytes, memoryParts = 10 << 10, 20 << 10, 2

// socketsThatFit is how many a node's memory holds, if so many cells have some.
func socketsThatFit(memoryBytes int64, cells int) int {
	return int(max(memoryBytes/memoryParts-int64(cells)*cellBytes, 0) / socketBytes)
}

// MemoryNeeded is the least limit of memory under which all the sockets would have been admitted.
func (hs *Hubs) MemoryNeeded() int64 {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return memoryParts * (hs.sockets.Load()*socketBytes + int64(len(hs.cells))*cellBytes)
}

// enrol makes a member of a socket whose opening has been committed. A pass would do so only after the store has answered.
func (hs *Hubs) enrol(cell, id string) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	delete(hs.admitted, id)
	hs.caller(cell, id)
}

// position returns how far a socket is known to have had its messages.
func (hs *Hubs) position(cell, id string) int64 {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.cells[cell]; h != nil && h.members[id] != nil {
		return h.members[id].reached()
	}
	return 0
}

// hear notes that a socket has a gateway, which may be passing on the last messages of a client that has left.
func (hs *Hubs) hear(cell, id string) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.cells[cell]; h != nil && h.members[id] != nil {
		h.members[id].lastEvent = time.Now()
	}
}

func (hs *Hubs) hub(cell string) *hub {
	h := hs.cells[cell]
	if h == nil {
		h = &hub{
			cell: cell, members: map[string]*member{}, loners: map[string]*member{}, crowds: map[string]*crowd{},
			changes: changes{since: map[string]int{}}, unwatch: func() bool { return false },
		}
		hs.cells[cell] = h
	}
	return h
}

func (hs *Hubs) member(h *hub, id string) *member {
	m := h.members[id]
	if m == nil {
		m = &member{hub: h, lastPoll: time.Now()}
		h.members[id], h.loners[id] = m, m
		hs.sockets.Add(1)
	}
	return m
}

// caller is member for a socket that a gateway has named, and that the cell may not have.
func (hs *Hubs) caller(cell, id string) *member {
	h := hs.hub(cell)
	if h.members[id] == nil {
		h.changes.note(id)
	}
	return hs.member(h, id)
}

// dismiss removes a member, and gives its poll the response.
func (hs *Hubs) dismiss(h *hub, id string, response *link.Response) {
	m := h.members[id]
	// Safeguard: a crowd does not outlast a socket that was taken from it.
	if m.seat.Life == h.life && h.life != 0 {
		h.disperse(socketGone)
	}
	m.answer(response)
	m.farewell = response
	m.see()
	delete(h.members, id)
	delete(h.loners, id)
	hs.sockets.Add(-1)
}

// watch calls ended when tenure does, in place of any earlier watch.
func (h *hub) watch(tenure context.Context, ended func()) {
	if tenure != h.tenure {
		h.unwatch()
		h.tenure, h.unwatch = tenure, context.AfterFunc(tenure, ended)
	}
}
