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

// migratedLate reports whether one of the migrations has changed the cell's data under a later release.
func migratedLate(s cellops.Step, q cellops.Question) bool {
	has, _ := s.Schema.Migrations()
	return s.Maker == cellops.ByMigration && !isOfReleases(s, q) && slices.ContainsFunc(q.Withdrawn, func(r migration.Repair) bool {
		// A migration that fills what an earlier one of the same releases has added changes nothing that the cell had.
		return ran(s, r) && headImpact(s, has-r.Migration+1) == cellops.DataChanged &&
			(r.Migration <= q.EarlierMigrations || tailImpact(s, has-q.EarlierMigrations) == cellops.DataChanged)
	})
}

// hidesMigration reports whether one of them has run in somebody else's write, whose step does not say what it did.
func hidesMigration(s cellops.Step, q cellops.Question) bool {
	hadData := isImport(s) || s.Existed && s.Impact == cellops.DataChanged && isWrite(s) && !isUnknown(s)
	return hadData && !isOfReleases(s, q) && slices.ContainsFunc(q.Withdrawn, func(r migration.Repair) bool { return ran(s, r) })
}

// withDoubts adds to a decision whether it leaves such a step in the cell. To take the cell could lose its writes for nothing, or delete an imported one.
func (t tree) withDoubts(d cellops.Decision, q cellops.Question) cellops.Decision {
	if kept, found := t.steps.Find(d.To); found && d.Verdict == cellops.Take {
		t = treeOf(t.steps[:kept])
	}
	began := t.last(t.lineage, func(s cellops.Step) bool { return endsCell(s, q) })
	d.KeepsMigration = t.first(t.after(began-1), func(s cellops.Step) bool { return hidesMigration(s, q) }) != none
	if d.KeepsMigration && d.Verdict == cellops.Untouched {
		d.Verdict = cellops.Doubted
	}
	return d
}
