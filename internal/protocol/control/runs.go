package control

import "cmp"

// StoppedRuns counts the runs that do not go on by themselves.
type StoppedRuns struct {
	// Stuck runs need another release, or room in their cells. Held ones were restored or imported, and wait to be resumed or cancelled.
	Stuck int64 `json:"stuck,omitempty"`
	Held  int64 `json:"held,omitempty"`
	// Cell is the first by name of the cells that have them.
	Cell string `json:"cell,omitempty"`
}

// Plus adds two counts.
func (a StoppedRuns) Plus(b StoppedRuns) StoppedRuns {
	return StoppedRuns{Stuck: a.Stuck + b.Stuck, Held: a.Held + b.Held, Cell: min(cmp.Or(a.Cell, b.Cell), cmp.Or(b.Cell, a.Cell))}
}
