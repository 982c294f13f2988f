package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/undo"
)

// States are those of one cell whose ledgers say what a restore does to its mail. A zero point stands for the present.
type States struct {
	// Former and Earlier are as in Compare.
	Former, Earlier []cellops.Point
	Target          cellops.Point
	// Until is as in Changes.
	Until int64
	// Forks says that the restore goes back over another, so that the former state need not descend from the target.
	// The states are then complete only after Across.
	Forks bool
}

// StatesOf is given a cell's steps since the position that a restore takes it to. It reports
// false if the restore has not taken the cell, or in a preview if the steps do not have the position.
func StatesOf(steps cellops.Steps, to cellops.Position, scope Scope) (s States, taken bool) {
	undone, found := steps.Since(to)
	if scope.Preview {
		s, taken = States{Former: []cellops.Point{{}}, Target: cellops.Point{Position: to}}, found
	} else {
		isRestore := func(step cellops.Step) bool { return step.Restore == scope.Restore }
		i := slices.IndexFunc(steps, isRestore)
		if i < 0 {
			return s, false
		}
		// These two are recent, and so can be read even if the position has expired since.
		s, taken = States{Former: []cellops.Point{{Position: steps[i].Before()}}, Target: cellops.Point{Position: steps[i].After()}}, true
		undone = undone[:max(slices.IndexFunc(undone, isRestore), 0)]
	}
	s.Until = to.At
	if len(undone) > 0 {
		s.Until = undone[0].At
	}
	// A restore leaves nothing of a deleted cell. What its remnant had had by then was no part of what is undone, though a later life inherits it.
	if len(undone) > 0 && !undone[0].Existed {
		s.Earlier = slices.Compact([]cellops.Point{{Position: to}, {Position: lastRemnant(undone, to)}})
	}
	for _, step := range undone {
		s.Forks = s.Forks || goesBack(step)
		if EndsLife(step) {
			s.Former = append(s.Former, cellops.Point{Position: step.Before()})
		}
	}
	return s, taken
}

// lastRemnant follows a deleted cell from a position until it exists or takes a letter. A purge's remnant comes only after the oldest state that is kept.
func lastRemnant(steps cellops.Steps, from cellops.Position) cellops.Position {
	for _, step := range steps {
		if step.Exists || step.MovedMail {
			break
		}
		from = step.After()
	}
	return from
}

// Across is given all of the cell's steps. It finds the deletions that led to the former state and not to the target, and those that led to the target.
func (s States) Across(steps cellops.Steps) States {
	s.Earlier = append(EarlierLives(steps, s.Target.Position), s.Earlier...)
	lives := slices.DeleteFunc(EarlierLives(steps, s.Former[0].Position), func(life cellops.Point) bool { return slices.Contains(s.Earlier, life) })
	s.Former = append(s.Former[:1:1], lives...)
	return s
}

// EarlierLives is given all of a cell's steps. It returns the state before each deletion that
// led to a position, or to the present if that is zero. Deletions that a restore has taken back did not.
func EarlierLives(steps cellops.Steps, of cellops.Position) (lives []cellops.Point) {
	if count, found := steps.Find(of); found {
		steps = steps[:count]
	}
	return livesBefore(steps)
}

// livesBefore is EarlierLives for the state after some steps. A backup leads on from the state that it has of the cell.
func livesBefore(steps cellops.Steps) (lives []cellops.Point) {
	for _, step := range slices.Backward(undo.Lineage(steps)) {
		if step.BackupAge != 0 {
			return append(livesBefore(copied(steps, step)), lives...)
		}
		if EndsLife(step) {
			lives = slices.Insert(lives, 0, cellops.Point{Position: step.Before()})
		}
	}
	return lives
}

// copied returns the steps that led to the state which one of them has put back from a backup.
//
// The cell was copied some time after the backup began, by another machine's clock. So that time only tells
// apart the states that have had one number, and stands in if the number is not known.
func copied(steps cellops.Steps, putBack cellops.Step) cellops.Steps {
	steps = steps[:slices.Index(steps, putBack)+1]
	began := slices.IndexFunc(steps, func(s cellops.Step) bool { return s.At >= putBack.At-putBack.BackupAge })
	count := began
	for i, step := range steps {
		if putBack.BackupCommit == 0 || !step.Follows(putBack.BackupCommit) {
			continue
		}
		if count = i; i >= began {
			break
		}
	}
	return steps[:count]
}

// Replaced is given all of a cell's steps. It returns each state that a deletion, an import or a restore put an end to.
// Those and the present state have, between them, every letter that the cell has had since it was last purged.
func Replaced(steps cellops.Steps) (states []cellops.Point) {
	for _, step := range steps {
		if EndsLife(step) || step.Existed && goesBack(step) {
			states = append(states, cellops.Point{Position: step.Before()})
		}
	}
	return states
}
