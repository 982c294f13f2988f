package rehearsal

import (
	"sync"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// fruitlessLooks is by how many the cells whose migrations touched rows may outnumber those that were spared a trial. Then no more
// schemas are read among the cells that have had as many migrations. A backfill would otherwise have every cell read twice.
const fruitlessLooks = 64

// triedSchemas knows in which schemas a release's migrations have passed without touching a row.
// The other cells of such a schema need no trial, if they have room.
type triedSchemas struct {
	mu sync.Mutex
	// fits has each schema that has had a trial, with the first Fits above zero, if there was one.
	fits map[cellops.SchemaID]int64
	// gain has the cells that were spared, less those whose trials spoke for no other. It only decides whether to look:
	// cells with equal counts of migrations may have different schemas.
	gain map[cellops.Schema]int
}

func newTriedSchemas() *triedSchemas {
	return &triedSchemas{fits: map[cellops.SchemaID]int64{}, gain: map[cellops.Schema]int{}}
}

func (t *triedSchemas) worthReading(cell cellops.Info) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.gain[cell.Schema] > -fruitlessLooks
}

// spares reports whether a cell needs no trial, and counts it if so.
func (t *triedSchemas) spares(schema cellops.SchemaID, cell cellops.Info) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Safeguard: sparing only a cell that has room.
	if cell.Bytes > t.fits[schema] {
		return false
	}
	t.gain[cell.Schema]++
	return true
}

func (t *triedSchemas) tried(schema cellops.SchemaID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, tried := t.fits[schema]
	return tried
}

// note takes in a cell's trial. A result that is zero, void or a failure has no Fits.
func (t *triedSchemas) note(schema cellops.SchemaID, cell cellops.Info, r result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Fits == 0 && !r.Void {
		t.gain[cell.Schema]--
	}
	if t.fits[schema] == 0 {
		t.fits[schema] = r.Fits
	}
}

// sparesMost reports whether most cells so far have needed no trial.
func (t *triedSchemas) sparesMost() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, gain := range t.gain {
		if gain < 0 {
			return false
		}
	}
	return len(t.gain) > 0
}
