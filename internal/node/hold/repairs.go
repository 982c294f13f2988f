package hold

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Repairs keeps mail from the cells that a repair is about to overwrite. Such a cell may still take a letter that needs none of its lost bytes.
type Repairs struct {
	// byRange has a *repairHold for each keyspace.Range.
	byRange sync.Map
	// silent has the cells of the repair that is under way.
	silent atomic.Pointer[map[string]bool]
}

type repairHold struct {
	token string
	cells map[string]bool
	lasts func() bool
}

// Hold replaces that of a range, and returns a token for it. It ends with Release, or once lasts is false.
func (r *Repairs) Hold(span keyspace.Range, cells map[string]bool, lasts func() bool) (token string) {
	h := &repairHold{rand.Text(), cells, lasts}
	r.byRange.Store(span, h)
	return h.token
}

// HasLasted reports whether a token's hold is still in force.
func (r *Repairs) HasLasted(span keyspace.Range, token string) bool {
	h, found := r.byRange.Load(span)
	return found && h.(*repairHold).token == token && h.(*repairHold).lasts()
}

// Silence has some cells send no mail until the result is called. It is for one repair at a time.
func (r *Repairs) Silence(cells map[string]bool) (end func()) {
	r.silent.Store(&cells)
	return func() { r.silent.Store(nil) }
}

// IsSilent reports whether a cell must send no mail, since lost letters may have to go first.
func (r *Repairs) IsSilent(cell string) bool {
	if r.holds(cell) { // This comes first, since the hold ends after the silence has begun.
		return true
	}
	cells := r.silent.Load()
	return cells != nil && (*cells)[cell]
}

// Release ends a range's hold, if it has one.
func (r *Repairs) Release(span keyspace.Range) { r.byRange.Delete(span) }

func (r *Repairs) holds(cell string) bool {
	for span, value := range r.byRange.Range {
		if h := value.(*repairHold); h.cells[cell] {
			if h.lasts() {
				return true
			}
			r.byRange.CompareAndDelete(span, h)
		}
	}
	return false
}
