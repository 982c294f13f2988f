package cli

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/lostlogs"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestARepairAwaitsAndAsksAboutEveryRangeOfALogThatItHasGivenUp(t *testing.T) {
	r := fleetRepair{yes: true, result: repaired{Logs: []lostlogs.Log{{Node: "n", Ranges: []keyspace.Range{4, 5}}}}}
	if node := r.unrecovered(admin.DamageSurvey{Beyond: cellops.Damaged{5: "its taker has yet to report"}}); node != "n" {
		t.Errorf("while a range has no node, it waits for %q", node)
	}
	// The taker has only tried to load one of them.
	survey := admin.DamageSurvey{Ranges: []keyspace.Range{4, 6}, Beyond: cellops.Damaged{7: "its lease is missing"}}
	if node, asked := r.unrecovered(survey), r.suspects(survey); node != "" || !slices.Equal(asked, []keyspace.Range{4, 5, 6}) {
		t.Errorf("it waits for %q, and asks about %v", node, asked)
	}
}
