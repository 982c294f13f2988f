package restore

import (
	"sync"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Tallies has what each range of one sweep has counted. It is safe for concurrent use.
type Tallies struct {
	mu sync.Mutex
	of map[keyspace.Range]cellops.Tally
}

// Note is for an order that has succeeded. It must come before the sweep hears of that.
func (t *Tallies) Note(span keyspace.Range, tally cellops.Tally) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of == nil {
		t.of = map[keyspace.Range]cellops.Tally{}
	}
	t.of[span] = tally
}

// Progress is a sweep's, with what it has counted since its start. Behind is for the ranges below Next, and Total for all that are done.
type Progress struct {
	sweep.Progress
	Behind, Total cellops.Tally
}

// At adds the tallies up.
func (t *Tallies) At(swept sweep.Progress) Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := Progress{Progress: swept}
	for span, tally := range t.of {
		if p.Total = p.Total.Plus(tally); swept.HasPassed(span) {
			p.Behind = p.Behind.Plus(tally)
		}
	}
	return p
}
