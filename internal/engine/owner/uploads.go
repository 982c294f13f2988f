package owner

import (
	"context"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// uploads has a range's large commits that are under way. Its holding's mu guards it.
//
// A sweep spares a pack only until the lease reaches the pack's revision, and other swaps may take the lease past that
// during an upload. But only the holder sweeps by the revisions of its tenure, so it is enough that the holder knows of the pack.
type uploads struct {
	byCell map[string]*upload
	// abandoned is the highest revision of a pack that has been given up, and may be in the store or on its way there.
	abandoned uint64
}

type upload struct {
	// packs has those of its packs that have a name.
	packs []lease.Pack
	// ended is closed once the commit has taken effect or has been given up. If the engine stops first, it never is.
	ended chan struct{}
}

func (u *uploads) begin(cell string) {
	if u.byCell == nil {
		u.byCell = map[string]*upload{}
	}
	u.byCell[cell] = &upload{ended: make(chan struct{})}
}

func (u *uploads) has(cell string) bool {
	_, ok := u.byCell[cell]
	return ok
}

func (u *uploads) end(cell string) {
	close(u.byCell[cell].ended)
	delete(u.byCell, cell)
}

// abandon is end for packs that no lease will name, which it returns.
func (u *uploads) abandon(cell string) []lease.Pack {
	packs := u.byCell[cell].packs
	for _, p := range packs {
		u.abandoned = max(u.abandoned, p.Revision)
	}
	u.end(cell)
	return packs
}

// nameUpload gives a pack of a cell's large commit the lease's next revision. So a sweep
// by a lease from before the call spares it for that, and one from after finds it in sweepable.
func (h *holding) nameUpload(cell string, p lease.Pack) lease.Pack {
	h.mu.Lock()
	defer h.mu.Unlock()
	// Safeguard: naming a large commit's pack for the next revision.
	p.Revision = h.record.Revision + 1
	h.uploads.byCell[cell].packs = append(h.uploads.byCell[cell].packs, p)
	return p
}

// awaitUploads returns once the large commits that were under way in span have ended, or the tenure or ctx has.
func (h *holding) awaitUploads(ctx context.Context, span keyspace.Range) error {
	var ends []chan struct{}
	h.mu.Lock()
	for _, cell := range slices.Sorted(maps.Keys(h.uploads.byCell)) {
		if span.Contains(keyspace.HashOf(cell)) {
			ends = append(ends, h.uploads.byCell[cell].ended)
		}
	}
	h.mu.Unlock()
	for _, ended := range ends {
		select {
		case <-ended:
		case <-h.tenure.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// sweepable returns the lease as a sweep must see it: as if it named the packs that are being uploaded
// for it, and as if it had not passed the revision after which a compaction that is under way names its objects.
func (h *holding) sweepable() lease.Record {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.record
	l.Value.Packs = slices.Clip(l.Value.Packs)
	for _, u := range h.uploads.byCell {
		// Safeguard: sparing the pack of a large commit that is under way.
		l.Value.Packs = append(l.Value.Packs, u.packs...)
	}
	// Safeguard: sparing what a compaction that is under way has saved.
	if h.compaction != nil {
		l.Revision = h.compaction.after.Revision
	}
	return l
}
