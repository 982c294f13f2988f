package sockets

import (
	"context"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
)

// changes has the sockets whose rows may differ from what a hub's members say, so that a pass need read no others.
type changes struct {
	// since has the number of looks that had been taken at each socket's last change. socketdb.AnyRow may be among them.
	since map[string]int
	looks int
}

func (c *changes) note(ids ...string) {
	for _, id := range ids {
		c.since[id] = c.looks
	}
}

func (c *changes) has(id string) bool {
	_, changed := c.since[id]
	return changed
}

func (c *changes) list() []string { return slices.Collect(maps.Keys(c.since)) }

// look is called in a pass's transaction. The function that it returns forgets the changes which that has seen.
func (c *changes) look() (seen func()) {
	c.looks++
	look := c.looks
	return func() { maps.DeleteFunc(c.since, func(_ string, since int) bool { return since < look }) }
}

func anyRow() []string { return []string{socketdb.AnyRow} }

// unsure lists the sockets whose rows a transaction of a tenure must read for itself.
func (h *hub) unsure(tenure context.Context) []string {
	if tenure != h.tenure {
		return anyRow()
	}
	return h.changes.list()
}

// noteChanges is called in the transaction that makes them. A hub that is made later reads every row.
func (hs *Hubs) noteChanges(cell string, ids ...string) {
	if len(ids) == 0 {
		return
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.cells[cell]; h != nil {
		h.changes.note(ids...)
	}
}

// positions is the socketdb.Positions of a cell, in one tenure.
type positions struct {
	hubs   *Hubs
	cell   string
	tenure context.Context
	// last is the socket that Hindmost has picked, and lastHad where that was then.
	last    string
	lastHad int64
}

func (p *positions) Of(socket string) int64 {
	// Safeguard: the hindmost socket stands for all others, though it overtakes them during a trim.
	if socket == p.last {
		return p.lastHad
	}
	return p.hubs.position(p.cell, socket)
}

func (p *positions) Hindmost() []string {
	p.hubs.mu.Lock()
	defer p.hubs.mu.Unlock()
	h := p.hubs.cells[p.cell]
	if h == nil {
		return anyRow()
	}
	var last *member
	for id, m := range h.members {
		if m.socket.Receives() && (last == nil || m.had() < last.had()) && !h.changes.has(id) {
			last = m
		}
	}
	if last == nil {
		return h.unsure(p.tenure)
	}
	p.last, p.lastHad = last.socket.ID, last.had()
	return append(h.unsure(p.tenure), p.last)
}
