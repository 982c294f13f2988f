package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// maxAttributed is how many of a cell's steps are looked at one by one. It bounds what a busy cell costs.
const maxAttributed = 64

// Attributer returns the origin of one step from the states before and after it. It returns the zero Origin if the app's code may have had a part,
// unless the cell was deleted and made anew within the step.
// mayHaveTask says that the app may have run in an earlier step of the same release. A task that it began then writes without a sign.
type Attributer func(before, after cellops.Position, mayHaveTask bool) (cellops.Origin, error)

// Infer returns the steps with all that the cell's states show of those that have no origin, as far as the question needs that.
//
// A cell whose data is as it was costs no more than [Compare]. In any other, the steps of operators and of migrations are picked out first.
func Infer(steps cellops.Steps, q cellops.Question, compare Comparer, attribute Attributer) (cellops.Steps, error) {
	compared, err := Compare(steps, q, compare)
	if err != nil || !slices.ContainsFunc(steps, isUnknown) || Decide(compared, q).Verdict == cellops.Untouched {
		return compared, err
	}
	attributed, looked := slices.Clone(steps), 0
	ran := map[int]bool{} // It has the releases whose code may have run so far. A task ends when its cell moves to another.
	for i, s := range steps {
		// A cell seldom gets smaller, unless it is deleted.
		if isUnknown(s) && (looked < maxAttributed || s.Bytes < steps[i-1].Bytes) {
			looked++
			origin, err := attribute(s.Before(), s.After(), ran[s.Release])
			if err != nil {
				return nil, err
			}
			if origin.Maker != cellops.ByApp || !isOfReleases(s, q) { // Or else it is taken as any other of theirs, with its doubt.
				attributed[i].Origin = origin
			}
		}
		if by := attributed[i].Maker; by != cellops.ByOperator && by != cellops.ByMigration {
			ran[s.Release] = true
		}
	}
	if slices.Equal(attributed, steps) {
		return compared, nil
	}
	return Compare(attributed, q, compare)
}
