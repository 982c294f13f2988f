package owner

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	deliveryPatience = time.Second
	deliveryAttempts = 3
	deliveryBackoff  = 50 * time.Millisecond
	// maxParcelPacks keeps a parcel well below the limit on messages.
	maxParcelPacks = 64
)

// courier takes parcels to one node, in order, with as much in each as is ready.
type courier struct {
	*life
	shelf    *shelf.Shelf
	receiver *receiver
	to       lease.Node
	dir      string // to link from, if the node is this one

	mu         sync.Mutex
	open, last *shipment
}

type shipment struct {
	Parcel
	sent *task
}

func (g *granter) newCourier(to lease.Node, dir string) *courier {
	return &courier{life: g.life, shelf: g.library.shelf, receiver: g.receiver, to: to, dir: dir}
}

// sendAhead gives the node a pack, or leaves a large one where the node can get it.
func (c *courier) sendAhead(built pack.Built) {
	if len(built.Data) > maxInlinePack {
		c.shelf.Put(built.Pack, built.Data)
	} else if c.to.Name != "" {
		c.add(func(p *Parcel) { p.Packs = append(p.Packs, SmallPack{built.Pack, built.Data}) })
	}
}

// deliver returns once the node serves the ranges. If it fails, the controller finds the leases and repeats it.
func (c *courier) deliver(granted ...lease.Record) error {
	if c.to.Name == "" {
		return nil
	}
	return c.add(func(p *Parcel) { p.Leases = append(p.Leases, granted...) }).wait(c.ctx)
}

func (c *courier) add(fill func(*Parcel)) *task {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil || len(c.open.Packs) == maxParcelPacks {
		s, ahead := &shipment{Parcel: Parcel{From: c.Node}}, c.last
		s.sent = startTask(func() error { return c.send(s, ahead) })
		c.open, c.last = s, s
	}
	fill(&c.open.Parcel)
	return c.open.sent
}

func (c *courier) send(s, ahead *shipment) error {
	var err error
	if ahead != nil {
		err = ahead.sent.wait(c.ctx)
	}
	c.mu.Lock()
	if c.open == s {
		c.open = nil
	}
	c.mu.Unlock()
	if c.to.Name == c.Node.Name {
		return c.receiver.adopt(c.ctx, s.Parcel, c.dir)
	}
	if err != nil {
		return err // Requests are waiting, and the node has just failed to answer.
	}
	for attempt := 1; ; attempt++ {
		ctx, cancel := clock.WithTimeout(c.ctx, c.clock, deliveryPatience)
		err = c.Dial(c.to).Adopt(ctx, s.Parcel)
		cancel()
		if err == nil || attempt == deliveryAttempts || clock.Sleep(c.ctx, c.clock, deliveryBackoff) != nil {
			return err
		}
	}
}
