package undo

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

func TestAMigrationIsOfTheReleaseThatBroughtItWhoeverRunsIt(t *testing.T) {
	q := releaseTwo
	q.EarlierMigrations, q.Withdrawn = 1, []migration.Repair{{Migration: 2, First: 2, Last: 3}}
	// The first step of each story takes the cell from one migration to two.
	for _, c := range []struct {
		story, want string
		keeps       bool
		included    string
	}{
		{"3migrated 3write", "take to:0 +loses", false, "take to:0 +loses"},
		{"3migrated 4back:0", "alreadyUndone by:1", false, "alreadyUndone by:1"},
		{"3added", "migratedOnly to:0", false, "migratedOnly to:0"},
		{"4migrated", "untouched", false, "untouched"},
		{"new 3write", "doubted", true, "doubted"},
		{"3write", "doubted", true, "take to:0 +loses"},
		{"2exec", "doubted", true, "take to:0 +loses"},
		{"new 2import", "doubted", true, "doubted"},
		{"new 2import 2write", "take to:1", true, "take to:1"},
		{"new 2import 4import", "untouched", false, "untouched"},
	} {
		steps := stepsOf(c.story)
		for i := range steps {
			steps[i].SchemaBefore, steps[i].Schema = cellops.SchemaAfter(min(i+1, 2)), cellops.SchemaAfter(2)
		}
		wider := q
		wider.IncludeUnknown = true
		if d, included := Decide(steps, q), describe(Decide(steps, wider)); describe(d) != c.want || d.KeepsMigration != c.keeps || included != c.included {
			t.Errorf("%q: got %q, %v, and %q with unknown ones", c.story, describe(d), d.KeepsMigration, included)
		}
	}
}
