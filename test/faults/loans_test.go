//go:build linux

package faults

import (
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// lenders returns the nodes whose tail objects some record has borrowed.
func lenders(l *testcluster.Lab) (names []string) {
	for _, info := range testkit.Must(fleetData(l).List(l.Context(), nodelog.StateKey(""), "")) {
		for _, loan := range testkit.Must(record.Read[nodelog.State](l.Context(), fleetData(l), info.Key)).Value.Borrowed {
			names = append(names, loan.Author)
		}
	}
	return names
}

// The first rollout leaves tail objects, the second lends them, and the last comes in the middle of the purge.
func TestAPurgeEndsEveryLoanOfTailObjects(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), 100)
	l.Run("env", "set", notes, "A=1", "--wait")
	l.Run("env", "set", notes, "A=2", "--wait")
	lent := lenders(l)
	if len(lent) == 0 {
		t.Fatal("nothing is lent")
	}
	l.Run("cell", "delete", notes, "never-used", "--purge", "--yes")
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Purges == nil || strings.Contains(s.Purges.Reason, "land late") })
	l.Run("env", "set", notes, "A=3", "--wait")
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Purges == nil })
	for _, info := range testkit.Must(fleetData(l).List(l.Context(), "tails/", "")) {
		if slices.Contains(lent, strings.Split(info.Key, "/")[1]) {
			t.Errorf("%s has outlasted the purge", info.Key)
		}
	}
	l.Run("env", "set", notes, "A=4", "--wait")
	if len(lenders(l)) == 0 {
		t.Error("nothing is lent after the purge")
	}
	load.verify()
}
