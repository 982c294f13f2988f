package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Comparer returns the Impact and MovedMail of all that lies between two states of a cell. The cell exists in the later one.
type Comparer func(before, after cellops.Position) (cellops.Origin, error)

// Compare returns the steps with an impact for those that have no origin, as far as the question needs that.
//
// It compares the two ends of each run of such steps, and not each step, so a cell costs a few comparisons however busy it was.
// The run's first step gets the impact of them all. Nobody can tell who made them, so they count as their release's.
func Compare(steps cellops.Steps, q cellops.Question, compare Comparer) (cellops.Steps, error) {
	if !slices.ContainsFunc(steps, isUnknown) {
		return steps, nil
	}
	steps = slices.Clone(steps)
	// Until a step is found that the question is about, it does not matter what the others did.
	found := false
	for next, runs := 0, runsOf(steps, q); len(runs) > 0; runs = runs[1:] {
		r := runs[0]
		found = found || slices.ContainsFunc(steps[next:r.first], func(s cellops.Step) bool { return isAsked(s, q) && (s.Impact != cellops.NoImpact || s.MovedMail) })
		next = r.first
		if !found && !isAsked(steps[r.first], q) {
			continue
		}
		did, err := r.compare(steps, compare)
		if err != nil {
			return nil, err
		}
		steps[r.first].Impact, steps[r.first].MovedMail = did.Impact, did.MovedMail
	}
	return steps, nil
}

// isAsked reports whether a step is among those that a question would undo, if they have an impact.
func isAsked(s cellops.Step, q cellops.Question) bool {
	switch {
	case q.Undo != 0:
		return s.Restore == q.Undo
	case q.BeforeRelease != 0:
		return isInScope(s, q)
	}
	return isBefore(s, q)
}

func (r run) compare(steps cellops.Steps, compare Comparer) (cellops.Origin, error) {
	switch first, last := steps[r.first], steps[r.last]; {
	case last.Exists:
		return compare(first.Before(), last.After())
	case first.Existed:
		return cellops.Origin{Impact: cellops.Replaced}, nil
	}
	return cellops.Origin{}, nil
}

func isUnknown(s cellops.Step) bool { return s.Maker == cellops.ByUnknown }

// run is the indexes of its first step and its last.
type run struct{ first, last int }

// runsOf groups the steps that have no origin. A run ends wherever Decide treats what follows differently.
func runsOf(steps cellops.Steps, q cellops.Question) (runs []run) {
	t, targets := tree{steps: steps}, map[int]bool{}
	for i := range steps {
		if first, known := t.target(i); known {
			targets[first] = true
		}
	}
	alike := func(a, b cellops.Step) bool {
		return a.Exists == b.Exists && isOfReleases(a, q) == isOfReleases(b, q) && isBefore(a, q) == isBefore(b, q)
	}
	for i, s := range steps {
		switch {
		case !isUnknown(s):
		case i > 0 && isUnknown(steps[i-1]) && !targets[i] && alike(steps[i-1], s):
			runs[len(runs)-1].last = i
		default:
			runs = append(runs, run{i, i})
		}
	}
	return runs
}
