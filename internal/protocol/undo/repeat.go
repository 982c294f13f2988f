package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// isDealtWith reports whether earlier runs of a restore have dealt with all that it would now take a cell back for.
// That the cell has such writes is then somebody's choice.
func (t tree) isDealtWith(q cellops.Question, d cellops.Decision) bool {
	if q.Repeat {
		return true
	}
	to, _ := t.steps.Find(d.To)
	undone := t.undoneByRuns(q, to)
	if q.BeforeRelease == 0 {
		return len(undone) > 0
	}
	replaced := none
	for i, s := range t.steps {
		if s.Impact == cellops.Replaced {
			replaced = i
		}
	}
	return !slices.ContainsFunc(t.after(to-1), func(i int) bool {
		s := t.steps[i]
		// A stamp alone does not show that a finished run came after a write, since the node's clock may lag.
		// But if it did, and has not undone the write, that is because the cell was deleted or restored.
		left := s.At < q.FinishedUntil.Unix() && i < replaced
		return (isHarm(s, q) || q.IncludeMigrated && onlyMigrates(s, q)) && !undone[i] && !left
	})
}

// undoneByRuns returns the steps that earlier runs went back over, whether or not the cell has them again.
func (t tree) undoneByRuns(q cellops.Question, to int) map[int]bool {
	undone := map[int]bool{}
	for i, s := range t.steps {
		if s.Restore == 0 {
			continue
		}
		first, known := t.target(i)
		forgotten := len(q.Remembered) > 0 && !slices.Contains(q.Remembered, s.Restore)
		if slices.Contains(q.Runs, s.Restore) || forgotten && known && first == to {
			for ; first < i; first++ {
				undone[first] = true
			}
		}
	}
	return undone
}
