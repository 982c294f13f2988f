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
	h.known, h.hidden = slices.DeleteFunc(slices.Clone(catalog), history.Volume.IsStandIn), hiddenBy(catalog, h.stored)
	slices.SortStableFunc(h.hidden, byAge)
	return h, nil
}

// hiddenBy returns those of some objects that a catalog's stand-in may stand for: all that are no later than the catalog which was lost.
func hiddenBy(c history.Catalog, stored []lease.Archive) (hidden []lease.Archive) {
	for _, volume := range c {
		if volume.IsStandIn() {
			hidden = slices.DeleteFunc(slices.Clone(stored), func(a lease.Archive) bool { return byAge(a, volume.Parts[0]) > 0 })
		}
	}
	return hidden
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
