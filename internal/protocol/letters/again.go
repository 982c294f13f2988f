package letters

import (
	"math"
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// AgainPath takes an AgainOrder, and answers with the After of the next, or with none.
//
// A repair takes cells back, and has no record of what their lost states had had. So before it overwrites them, their senders queue
// every letter again that they have delivered since the states which are left. A damaged cell takes no mail meanwhile, so those letters
// come first, and the cell skips any that its state has had. The queues are all that is saved, so the order is safe to repeat.
const AgainPath = "/cells/mail/again"

// Never is the second from which a cell is owed letters if it is owed none.
const Never int64 = math.MaxInt64

// Setback says how far a repair takes the cells of a range back. Each number is the Unix second from which their letters may be lost.
type Setback struct {
	Range keyspace.Range `json:"range"`
	// Cells is in order, and Others is for all cells that it lacks.
	Cells  []CellSetback `json:"cells,omitempty"`
	Others int64         `json:"others"`
}

// CellSetback is one cell's.
type CellSetback struct {
	Cell  cellops.CellID `json:"cell"`
	Since int64          `json:"since"`
}

func (s Setback) find(cell cellops.CellID) (at int, listed bool) {
	return slices.BinarySearchFunc(s.Cells, cell, func(c CellSetback, id cellops.CellID) int { return c.Cell.Compare(id) })
}

// Since returns the second for a cell of the range.
func (s Setback) Since(cell cellops.CellID) int64 {
	if at, listed := s.find(cell); listed {
		return s.Cells[at].Since
	}
	return s.Others
}

// Set gives a cell a second of its own.
func (s *Setback) Set(cell cellops.CellID, since int64) {
	if at, listed := s.find(cell); listed {
		s.Cells[at].Since = since
	} else {
		s.Cells = slices.Insert(s.Cells, at, CellSetback{cell, since})
	}
}

// Setbacks are those of some ranges. A range that is repaired in several runs has one for each.
type Setbacks []Setback

// Since returns the earliest second for any cell, unless one of them lists it as owed nothing, as for a purge.
func (all Setbacks) Since(cell cellops.CellID) int64 {
	since := Never
	for _, s := range all {
		if at, listed := s.find(cell); listed && s.Cells[at].Since == Never {
			return Never
		} else if s.Range.Contains(cell.Hash) {
			since = min(since, s.Since(cell))
		}
	}
	return since
}

// With adds those of some others that it lacks.
func (all Setbacks) With(others Setbacks) Setbacks {
	all = slices.Clip(all)
	for _, other := range others {
		same := func(s Setback) bool {
			return s.Range == other.Range && s.Others == other.Others && slices.Equal(s.Cells, other.Cells)
		}
		if !slices.ContainsFunc(all, same) {
			all = append(all, other)
		}
	}
	return all
}

// AgainOrder is for the holder of every range.
type AgainOrder struct {
	Range    keyspace.Range `json:"range"`
	Setbacks Setbacks       `json:"setbacks"`
	// After leaves out the senders whose names do not sort above it.
	After string `json:"after,omitempty"`
}
