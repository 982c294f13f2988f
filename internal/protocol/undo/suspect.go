package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Suspect is a run of the releases' steps for which a cell would be taken back. Their origins go by the bytes that they changed, and bytes
// also move under the same values, as in a full-text index. So the states on either side of the run are to be compared.
type Suspect struct {
	Before, After cellops.Position
	// Migrations, unless zero, counts earlier releases' migrations that Before must be given first, since the run has applied them.
	Migrations int
	// May is what the run's own migrations may have added.
	May cellops.Additions

	// first and last are indexes of steps.
	first, last int
}

// FirstSuspect returns the first run for which Decide takes the cell, if equal values would clear the run.
// That goes for a cell with no later write too, since it may get one before its turn.
func FirstSuspect(steps cellops.Steps, q cellops.Question) (_ Suspect, found bool) {
	if q.BeforeRelease == 0 || q.Undo != 0 {
		return Suspect{}, false
	}
	d := treeOf(assumingWrites(throughRepairs(steps, q))).undoReleases(q)
	if d.Verdict != cellops.Take {
		return Suspect{}, false
	}
	t := treeOf(steps)
	first := t.first(t.lineage, func(s cellops.Step) bool { return s.Before() == d.To })
	if first == none || !mayBeIdle(steps[first], q) {
		return Suspect{}, false
	}
	run := Suspect{Before: d.To, May: cellops.FilledAdditions, first: first, last: first}
	if steps[first].Maker == cellops.ByApp {
		run.last, run.May = t.endOfWrites(first, q), cellops.NoAdditions
	}
	had, existed := steps[first].SchemaBefore.Migrations()
	if !existed {
		had = 0
	}
	has, _ := steps[run.last].Schema.Migrations()
	if earlier := min(has, q.EarlierMigrations); earlier > had {
		run.Migrations = earlier
	}
	// If the releases' migrations have run in a commit of the app's, either may have filled what they add.
	if run.May == cellops.NoAdditions && has > max(had, run.Migrations) {
		run.May = cellops.EmptyAdditions
	}
	run.After = steps[run.last].After()
	return run, true
}

// endOfWrites returns the last of the app's steps that follow one with only upkeep between them.
// A step that has run migrations stands alone, so that what others do to the schema does not pass for their work.
func (t tree) endOfWrites(first int, q cellops.Question) (last int) {
	last = first
	for _, i := range t.after(first) {
		switch s := t.steps[i]; {
		case s.Schema != t.steps[first].SchemaBefore:
			return last
		case s.Maker == cellops.ByApp && mayBeIdle(s, q):
			last = i
		case s.Maker != cellops.ByUpkeep:
			return last
		}
	}
	return last
}

// mayBeIdle is false for a step that has run a migration which the releases have repaired, since that may be their harm.
func mayBeIdle(s cellops.Step, q cellops.Question) bool {
	_, knownBefore := s.SchemaBefore.Migrations()
	_, known := s.Schema.Migrations()
	isOwn := s.Maker == cellops.ByApp && isInScope(s, q) || s.Maker == cellops.ByMigration
	ranRepair := slices.ContainsFunc(q.Repairs, func(r migration.Repair) bool { return ran(s, r) })
	return isOwn && s.Impact == cellops.DataChanged && known && (knownBefore || !s.Existed) && !ranRepair
}

// Cleared returns the steps with the origins that the run's would have, had they gone by values that are the Same, or Unsure.
func (run Suspect) Cleared(steps cellops.Steps, difference cellops.Difference) cellops.Steps {
	steps = slices.Clone(steps)
	for i := run.first; i <= run.last; i++ {
		s := &steps[i]
		s.Origin = cellops.Origin{Maker: cellops.ByUpkeep, MovedMail: s.MovedMail}
		s.Unsure = difference == cellops.Unsure
		if s.Schema != s.SchemaBefore {
			s.Maker, s.Impact = cellops.ByMigration, cellops.SchemaAdded
		}
	}
	return steps
}

// overUnsure takes a cell that goes back anyway to before its Unsure steps too, as far as that costs it nobody else's write.
func (t tree) overUnsure(d cellops.Decision, q cellops.Question) cellops.Decision {
	if d.Verdict != cellops.Take {
		return d
	}
	later := func(s cellops.Step) bool { return isOthersWrite(s, q) }
	undone := t.first(t.lineage, func(s cellops.Step) bool { return s.Before() == d.To })
	kept := t.lineage[:len(t.lineage)-len(t.after(undone-1))]
	unsure := t.first(t.after(t.last(kept, later)), func(s cellops.Step) bool { return s.Unsure })
	if unsure == none || unsure >= undone {
		return d
	}
	further := t.goBack(cellops.Take, unsure, later)
	further.OriginUnknown = d.OriginUnknown
	return further
}
