package owner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/lease"
)

// This file decides what of each range is brought to the disk before any request asks for it. That is the range's working set.
//
//   - While all of a node's packs fit on its disk, it is every byte of them.
//   - Otherwise it is what the range's last holder had on its disk, and the rest is read on demand.
//
// A range is restoring until its working set has arrived.

const (
	retryCopyWait = 2 * time.Second
	forgetFailure = 10 * time.Minute
	// comingFor is longer than a fence takes.
	comingFor = 5 * time.Second
)

// stock says what of a range belongs on the disk. Its holding's mu guards it.
type stock struct {
	// partial says that nothing is fetched from the store but what is read. It moves with the range, and ends only once the range is whole on
	// a disk that has room. Otherwise a node would fill its disk whenever it held few ranges, as both do in the middle of a rollout.
	// So the range is made whole only while the fleet is at rest.
	partial bool
	// owed has the packs that the range came with, and that its giver has yet to be asked for.
	owed []lease.Pack
	// noted is the last working set that was saved for the range's warm copy.
	noted notedSet
}

// noteGiver takes the Partial of a node's Notice.
func (c *copier) noteGiver(giver lease.Node, partial bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.partialGivers[giver.Name] = partial
}

// noteRest takes the AtRest of the leader's order.
func (c *copier) noteRest(atRest bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case atRest && c.rest == nil:
		c.rest, c.endRest = context.WithCancel(c.ctx)
	case !atRest && c.rest != nil:
		// Safeguard: filling a disk that gives way to a step.
		c.endRest()
		c.rest = nil
	}
}

// foresee counts a pack before its range comes. A taker would otherwise begin to fetch its first ranges whole, since those alone fit.
func (c *copier) foresee(p lease.Pack) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.coming[p] = c.clock.Now() + comingFor
}

// weigh finds out whether the packs of some holdings fit on the disk, beside those that are coming.
func (c *copier) weigh(holdings []*holding) {
	packs := packsOf(holdings)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.coming, func(_ lease.Pack, until time.Duration) bool { return c.clock.Now() > until })
	c.outgrown.Store(distinctBytes(slices.AppendSeq(packs, maps.Keys(c.coming))) > c.shelf.Capacity())
}

// isPartial is this node's Partial.
func (c *copier) isPartial() bool {
	return slices.ContainsFunc(c.table.all(), (*holding).isPartial)
}

func (h *holding) isPartial() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stock.partial
}

// arrive begins the stock of a range that has come, and whose packs have been linked if they could be.
func (c *copier) arrive(h *holding) {
	c.mu.Lock()
	arrived := stock{partial: c.partialGivers[h.giver.Name]}
	c.mu.Unlock()
	if h.giver.Name != c.Node.Name {
		arrived.owed = slices.DeleteFunc(slices.Clone(h.lease().Value.Packs), c.shelf.Has)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stock = arrived
}

// lacking returns the copies that a range's working set still needs.
func (c *copier) lacking(h *holding) (jobs []copyJob) {
	c.mu.Lock()
	rest := c.rest
	c.mu.Unlock()
	damaged := c.damage.of(h)
	h.mu.Lock()
	defer h.mu.Unlock()
	packs, outgrown := h.record.Value.Packs, c.outgrown.Load()
	isWhole := !slices.ContainsFunc(packs, func(p lease.Pack) bool { return c.shelf.Lacks(p) > 0 })
	// Safeguard: a range that stays partial on a node with room.
	h.stock.partial = outgrown || h.stock.partial && !isWhole
	if isWhole {
		h.stock.owed = nil
		return nil
	}
	for _, p := range packs {
		lacks := c.shelf.Lacks(p)
		job := copyJob{pack: p, peer: h.giver, fromStore: !h.stock.partial && c.shelf.Fits(lacks)}
		// Safeguard: filling a disk that has come to have room.
		if rest != nil && h.stock.partial && !outgrown && !slices.Contains(h.stock.owed, p) {
			job = copyJob{pack: p, fromStore: c.shelf.Fits(lacks), during: rest}
		}
		// The store would never supply it, and the range would be restoring for ever.
		if slices.ContainsFunc(damaged, func(f finding) bool { return f.Pack.Pack == p }) {
			job.fromStore = false
		}
		comesWithIndex := h.loading != nil && p.Size <= smallPack
		if lacks > 0 && !comesWithIndex && (job.fromStore || slices.Contains(h.stock.owed, p)) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// restoring reports whether a range's working set is still being fetched.
func (c *copier) restoring(h *holding) bool {
	jobs, packs := c.lacking(h), h.lease().Value.Packs
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(jobs, func(job copyJob) bool { return !c.failed[job.pack].noRoom }) ||
		slices.ContainsFunc(packs, func(p lease.Pack) bool { return c.running[p] != nil && !c.failed[p].noRoom })
}

// warm starts the copies that the held ranges lack, for the hottest ranges first.
func (c *copier) warm() {
	holdings := c.table.all()
	c.weigh(holdings)
	type wanted struct {
		copyJob
		by   *holding
		heat uint64
	}
	var missing []wanted
	for _, h := range holdings {
		for _, job := range c.lacking(h) {
			missing = append(missing, wanted{job, h, h.requests.Load()})
		}
	}
	slices.SortStableFunc(missing, func(a, b wanted) int { return cmp.Compare(b.heat, a.heat) })
	most := c.governor.Copies()
	var started []wanted
	c.mu.Lock()
	maps.DeleteFunc(c.failed, func(_ lease.Pack, f failure) bool { return c.clock.Now() > f.at+forgetFailure })
	for _, w := range missing {
		if f, failed := c.failed[w.pack]; len(c.running) < most && (!failed || c.clock.Now() > f.at+retryCopyWait) {
			c.start(w.copyJob)
			started = append(started, w)
		}
	}
	c.mu.Unlock()
	for _, w := range started {
		w.by.mu.Lock()
		w.by.stock.owed = slices.DeleteFunc(w.by.stock.owed, func(p lease.Pack) bool { return p == w.pack })
		w.by.mu.Unlock()
	}
}

// distinctBytes counts once a pack that both halves of a split name.
func distinctBytes(packs []lease.Pack) (bytes int64) {
	seen := make(map[lease.Pack]bool, len(packs))
	for _, p := range packs {
		if !seen[p] {
			seen[p], bytes = true, bytes+p.Size
		}
	}
	return bytes
}
