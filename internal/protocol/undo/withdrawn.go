package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

// This file finds the releases' migrations in steps that others have made: see cellops.Question.Withdrawn.

// ran reports whether a step has applied a script. An import counts whatever its file had, since that is not recorded.
func ran(s cellops.Step, r migration.Repair) bool {
	has, known := s.Schema.Migrations()
	had, existed := s.SchemaBefore.Migrations()
	lacked := !existed || had < r.Migration || isImport(s)
	return known && lacked && r.Migration <= has && r.First <= s.Release && s.Release <= r.Last
}

func isImport(s cellops.Step) bool {
	return s.Maker == cellops.ByOperator && s.Impact == cellops.Replaced && s.Exists && s.BackupAge == 0
}

func ranWithdrawn(s cellops.Step, q cellops.Question) bool {
	return !isOfReleases(s, q) && slices.ContainsFunc(q.Withdrawn, func(r migration.Repair) bool { return ran(s, r) })
}

// lateImpact is that of the migrations in a later release's step.
func lateImpact(s cellops.Step, q cellops.Question) cellops.Impact {
	has, _ := s.Schema.Migrations()
	changed := func(r migration.Repair) bool {
		// A migration that fills what an earlier one of the same releases has added changes nothing that the cell had.
		return ran(s, r) && headImpact(s, has-r.Migration+1) == cellops.DataChanged &&
			(r.Migration <= q.EarlierMigrations || tailImpact(s, has-q.EarlierMigrations) == cellops.DataChanged)
	}
	switch {
	case s.Maker != cellops.ByMigration || !isBefore(s, q) || !ranWithdrawn(s, q):
		return cellops.NoImpact
	case slices.ContainsFunc(q.Withdrawn, changed):
		return cellops.DataChanged
	}
	return cellops.SchemaAdded
}

// hidesMigration reports whether one of them has run in somebody else's write, whose step does not say what it did.
func hidesMigration(s cellops.Step, q cellops.Question) bool {
	return (isImport(s) || s.Impact == cellops.DataChanged && isWrite(s) && !isUnknown(s)) && ranWithdrawn(s, q)
}

// isIncluded reports whether such a step is to be undone all the same. One that made its cell is not, since that would delete it.
func isIncluded(s cellops.Step, q cellops.Question) bool {
	return q.IncludeUnknown && isBefore(s, q) && hidesMigration(s, q) && s.Existed && !isImport(s)
}

// withDoubts adds to a decision whether it leaves such a step in the cell, or one that is Unsure. To take the cell could lose its writes for nothing, or delete an imported one.
func (t tree) withDoubts(d cellops.Decision, q cellops.Question) cellops.Decision {
	if kept, found := t.steps.Find(d.To); found && d.Verdict == cellops.Take {
		t = treeOf(t.steps[:kept])
	}
	began := t.last(t.lineage, func(s cellops.Step) bool { return endsCell(s, q) })
	d.KeepsMigration = t.first(t.after(began-1), func(s cellops.Step) bool { return hidesMigration(s, q) }) != none
	d.Unsure = t.first(t.after(began), func(s cellops.Step) bool { return s.Unsure }) != none
	if (d.KeepsMigration || d.Unsure) && d.Verdict == cellops.Untouched {
		d.Verdict = cellops.Doubted
	}
	return d
}
