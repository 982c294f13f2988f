package sockets

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// maxPassBytes bounds what one pass reads for sockets that are at different places in the outbox.
	maxPassBytes = 8 << 20
	// A socket that keeps up polls again within pollGap. A pass reads up to aheadBytes for one that is
	// between polls, and keeps that for as long. Otherwise it would wait for a second pass, and a second proof.
	pollGap    = 250 * time.Millisecond
	aheadBytes = 256 << 10
)

// pass is one look at a cell's sockets and outbox, for all its members at once.
type pass struct {
	tenure context.Context
	age    time.Duration
	// places has those that the pass is to serve, and gone the members whose sockets the cell does not have.
	places []place
	gone   []string
	// whole says that it has read every row, and seen forgets the changes that it has read.
	whole     bool
	seen      func()
	end, kept int64
	// batches has the messages that follow each position at which a socket waits, as far as they were read. held pays for them.
	batches map[int64][]socketdb.Message
	held    *sched.Reservation
}

// place is where a socket or a crowd was when a pass began. Its member is nil if it was none.
type place struct {
	member   *member
	socket   socketdb.Socket
	position int64
	// polling says that its poll waits or got only signals, and expected that another is about to come.
	polling, expected bool
	served            time.Time
	// busy says that a job for the socket may commit after the pass has looked.
	busy bool
	// changed says that the socket's row may differ from what the last pass found.
	changed bool
}

func (m *member) place() place {
	expected := time.Since(m.lastPoll) < pollGap
	m.lastLook = m.hub.changes.looks
	return place{m, m.socket, m.resume, m.poll != nil || expected && m.signalled, expected, m.lastPoll, m.busy, false}
}

func (at place) waits(end int64) bool {
	return at.position < end && (at.polling || at.expected && end-at.position <= aheadBytes)
}

func (s *Server) look(c *kernel.Call, h *hub, held *sched.Reservation) (p *pass, err error) {
	p = &pass{tenure: c.View.Tenure(), age: c.View.BeganAge, batches: map[int64][]socketdb.Message{}, held: held}
	s.hubs.mu.Lock()
	changed := h.unsure(p.tenure)
	unsure := p.takePlaces(h, changed)
	s.hubs.mu.Unlock()

	rows, err := socketdb.Of(c.DB).Among(changed)
	if err != nil {
		return nil, err
	}
	p.end, err = socketdb.OutboxOf(c.DB).End()
	if err != nil {
		return nil, err
	}
	p.kept, err = socketdb.OutboxOf(c.DB).Bytes()
	if err != nil {
		return nil, err
	}
	for _, socket := range rows {
		if socket.Phase != socketdb.Ended || s.kernel.App.Has(app.OnClose) {
			at := unsure[socket.ID]
			at.socket, at.changed = socket, true
			p.places = append(p.places, at)
			delete(unsure, socket.ID)
		}
	}
	p.gone = slices.Collect(maps.Keys(unsure))
	var waiting []place
	for i := range p.places {
		at := &p.places[i]
		if at.position = max(at.position, at.socket.Opened); at.waits(p.end) {
			waiting = append(waiting, *at)
		}
	}
	return p, p.read(c.DB, waiting)
}

// takePlaces adds those of the crowds, and of the loners whose rows are known. It returns those of the members whose rows are to be read.
func (p *pass) takePlaces(h *hub, changed []string) (unsure map[string]place) {
	p.whole, p.seen, unsure = slices.Contains(changed, socketdb.AnyRow), h.changes.look(), map[string]place{}
	if p.whole {
		for id, m := range h.members {
			unsure[id] = m.place()
		}
		return unsure
	}
	for _, id := range changed {
		if m := h.members[id]; m != nil {
			unsure[id] = m.place()
		}
	}
	p.places = make([]place, 0, len(h.loners)+len(h.crowds)+len(changed))
	for id, m := range h.loners {
		if !h.changes.has(id) {
			p.places = append(p.places, m.place())
		}
	}
	for _, c := range h.crowds {
		p.places = append(p.places, c.place())
	}
	return unsure
}

// read fills batches. If they are too many for one pass, those who were served longest ago come first.
func (p *pass) read(db *celldb.Session, waiting []place) error {
	slices.SortFunc(waiting, func(a, b place) int { return a.served.Compare(b.served) })
	var read int64
	positions := map[int64]bool{}
	for _, at := range waiting {
		positions[at.position] = true
	}
	// Each pass waits for a proof, so sockets that are all at one place get several polls' worth.
	each := max(link.BatchBytes, maxPassBytes/2/max(len(positions), 1))
	for _, at := range waiting {
		if _, have := p.batches[at.position]; have || read > maxPassBytes {
			continue
		}
		batch, err := socketdb.OutboxOf(db).After(at.position, each)
		var size int64
		for _, m := range batch {
			size += m.Weight()
		}
		err = errors.Join(err, p.held.Grow(size))
		if err != nil {
			return err
		}
		p.batches[at.position], read = batch, read+size
	}
	return nil
}
