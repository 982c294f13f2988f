package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

// stalled has 12 holders with a host each, of which the first so many have not saved for a minute.
func stalled(holders int) *scene {
	s := steady(12, 6)
	for i := range holders {
		n := s.node(fmt.Sprint("a", i))
		n.Report.Storage.LogLag, n.Log = time.Minute, observe.LogWatch{Seen: now - time.Minute, Looked: now}
	}
	return s
}

func actionsOfKind(d Decision, kind action.Kind) []action.Action {
	return slices.DeleteFunc(d.Actions, func(a action.Action) bool { return a.Kind != kind })
}

func TestFewReplacementsStartWhileMostHostsCannotSave(t *testing.T) {
	for holders, want := range map[int]int{2: 2, 6: 6, 7: timing.Guesses, 12: timing.Guesses} {
		if starts := actionsOfKind(stalled(holders).plan(), action.Start); len(starts) != want {
			t.Errorf("%d nodes start for %d that cannot save, want %d", len(starts), holders, want)
		}
	}
	s := stalled(9)
	s.node("a9").Exited = now - time.Second
	if !slices.ContainsFunc(actionsOfKind(s.plan(), action.Start), func(a action.Action) bool { return a.Other == "a9" }) {
		t.Error("a node that has exited waits behind those that cannot save")
	}
}

func TestNewNodesAreNotBlamedWhileMostHostsCannotSave(t *testing.T) {
	for holders, want := range map[int][]blame.Cause{1: {blame.Storeless, blame.Unready}, 7: {blame.Storeless}} {
		s := stalled(holders)
		s.spare("b0", 1, "a10").Report.Storage.LogLag = timing.Taker.Most / 2
		unready := s.spare("b1", 1, "a11")
		unready.Report, unready.Born = nil, now-time.Minute
		var causes []blame.Cause
		for _, a := range actionsOfKind(s.plan(), action.Condemn) {
			causes = append(causes, a.Cause)
		}
		if !slices.Equal(causes, want) {
			t.Errorf("while %d holders cannot save, new nodes are given up for the causes %v, want %v", holders, causes, want)
		}
	}
}

func TestNoSuccessorStartsWhileAHolderCannotSave(t *testing.T) {
	for holders, want := range map[int]bool{0: true, 1: false} {
		s := stalled(holders)
		s.Hosts[3].Drained = true
		if starts := slices.ContainsFunc(actionsOfKind(s.plan(), action.Start), func(a action.Action) bool { return a.CanWait }); starts != want {
			t.Errorf("while %d holders cannot save, that a successor starts is %t", holders, starts)
		}
	}
}
