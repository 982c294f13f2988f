package owner

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/protocol/lease"
)

// storedHistory is what an erasure knows of a range's history.
type storedHistory struct {
	// known has the volumes that the lease names, without a stand-in, and stored has every part that is in the store.
	known  history.Catalog
	stored []lease.Archive
	// hidden has the stored parts that a stand-in may stand for, oldest first. They are history again once its catalog is put back.
	hidden []lease.Archive
}

func (e *eraser) storedHistory(l lease.Record) (h storedHistory, _ error) {
	catalog, err := e.volumes.catalog(e.ctx, l.Value.History)
	if err != nil {
		return h, e.unlessReplaced(e.ctx, l, err)
	}
	if h.stored, err = e.partsUpTo(l); err != nil {
		return h, err
	}
	for _, volume := range catalog {
		if !volume.IsStandIn() {
			h.known = append(h.known, volume)
			continue
		}
		h.hidden = slices.DeleteFunc(slices.Clone(h.stored), func(part lease.Archive) bool { return byAge(part, volume.Parts[0]) > 0 })
		slices.SortStableFunc(h.hidden, byAge)
	}
	return h, nil
}

// volumes takes each hidden part for a volume of its own.
func (h storedHistory) volumes() (all history.Catalog) {
	for _, part := range h.hidden {
		all = append(all, history.Volume{Parts: []lease.Archive{part}})
	}
	return append(all, h.known...)
}

// byAge orders the objects of a range and of those above it.
func byAge(a, b lease.Archive) int {
	return cmp.Or(cmp.Compare(a.Range.Depth(), b.Range.Depth()), cmp.Compare(a.Revision, b.Revision))
}
