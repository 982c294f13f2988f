package sched

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// slotPool has the slots of one tier. One cell's reads may take them all, and cannot be made to give any back. So for each slot that
// a cell holds beyond its first, there is a spare one for other cells, up to a quarter more.
type slotPool struct {
	size int

	mu      sync.Mutex
	used    int
	held    map[string]int
	waiting []*slotClaim
}

type slotClaim struct {
	cell    string
	granted chan struct{}
}

func newSlotPool(size int) *slotPool { return &slotPool{size: size, held: map[string]int{}} }

// hasRoomFor reports whether a cell may have one more. The caller has mu.
func (p *slotPool) hasRoomFor(cell string) bool {
	spare := min(p.used-len(p.held), (p.size+3)/4)
	// Safeguard: one cell's reads leave slots for other cells.
	return p.used < p.size || p.held[cell] < p.size+spare-p.used
}

// take waits for a slot, for at most MaxCellWait.
func (p *slotPool) take(ctx context.Context, cell string) error {
	claim := &slotClaim{cell, make(chan struct{})}
	p.mu.Lock()
	p.waiting = append(p.waiting, claim)
	p.grant()
	p.mu.Unlock()

	patience := time.NewTimer(MaxCellWait)
	defer patience.Stop()
	select {
	case <-claim.granted:
		return nil
	case <-ctx.Done():
	case <-patience.C:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.waiting, claim)
	if i < 0 {
		return nil
	}
	p.waiting = slices.Delete(p.waiting, i, i+1)
	return errNoSlot
}

func (p *slotPool) giveBack(cell string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used--
	if p.held[cell]--; p.held[cell] == 0 {
		delete(p.held, cell)
	}
	p.grant()
}

// grant serves the cells that hold the fewest first, and those in the order of their claims. The caller has mu.
func (p *slotPool) grant() {
	for len(p.waiting) > 0 {
		next := slices.MinFunc(p.waiting, func(a, b *slotClaim) int { return cmp.Compare(p.held[a.cell], p.held[b.cell]) })
		if !p.hasRoomFor(next.cell) {
			return
		}
		p.waiting = slices.DeleteFunc(p.waiting, func(c *slotClaim) bool { return c == next })
		p.used++
		p.held[next.cell]++
		close(next.granted)
	}
}
