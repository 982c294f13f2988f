package migration

import (
	"slices"
	"strings"
	"testing"
)

func TestAFlawStopsNoNodeAndRefusesOnlyANewMigration(t *testing.T) {
	const flawed = "CREATE TABLE t (n); DROP TABLE t"
	scripts, list, err := Read([]string{flawed})
	if err != nil || !slices.Equal(scripts, []string{flawed}) {
		t.Fatalf("a node would run %q, with the error %v", scripts, err)
	}
	if why, _ := (Ledger{}).Objection(list.Bounded()); !strings.HasPrefix(why, "migration 1: line 1 takes back") {
		t.Errorf("a new fleet's objection is %q", why)
	}
	ledger := Ledger{}.With(1, list)
	if why, _ := ledger.Objection(list); why != "" {
		t.Errorf("it is refused, though cells have run it: %s", why)
	}
	_, next, err := Read([]string{flawed, flawed})
	if why, _ := ledger.Objection(next.Bounded()); !strings.HasPrefix(why, "migration 2: line 1 takes back") {
		t.Errorf("once it is appended, the objection is %q, and the error %v", why, err)
	}
}
