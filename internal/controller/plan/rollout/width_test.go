package rollout

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func fleetOf(size, hosts int, newest fleet.Release) *diagnose.Fleet {
	f := fleet.Fleet{Spec: fleet.DefaultSpec()}
	f.Progress.Size = size
	d := diagnose.Of(&observe.Fleet{Record: f}, 0)
	d.InService, d.Newest = hosts, newest
	return d
}

func TestTheWidestStep(t *testing.T) {
	for name, c := range map[string]struct {
		size, hosts int
		newest      fleet.Release
		want        int
	}{
		"a small fleet":                      {6, 3, fleet.Release{}, 1},
		"a tenth of the nodes":               {180, 20, fleet.Release{}, 18},
		"one of each host":                   {1000, 20, fleet.Release{}, 20},
		"a large fleet":                      {5000, 600, fleet.Release{}, 500},
		"cells that change hosts":            {1000, 20, fleet.Release{Options: fleet.Options{ReplaceHosts: true}}, 5},
		"a rollback, by hosts":               {180, 20, fleet.Release{RollbackTo: 1}, 20},
		"a rollback, by quarters":            {180, 90, fleet.Release{RollbackTo: 1}, 45},
		"a rollback on few hosts, by tenths": {180, 3, fleet.Release{RollbackTo: 1}, 18},
	} {
		if got := widest(fleetOf(c.size, c.hosts, c.newest)); got != c.want {
			t.Errorf("%s: up to %d nodes a step, want %d", name, got, c.want)
		}
	}
}

func TestByDefaultNoFleetTakesMoreThan200Steps(t *testing.T) {
	for size := 1; size <= fleet.MaxNodes; size++ {
		if got, want := narrowest(fleetOf(size, 1, fleet.Release{})), (size+199)/200; got != want {
			t.Fatalf("a fleet of %d moves at least %d nodes a step, want %d", size, got, want)
		}
	}
}

func TestAStepsWidthFollowsHowLongTheLastKeptItsRangesClosed(t *testing.T) {
	closed := func(nodes, ms int) []time.Duration {
		return slices.Repeat([]time.Duration{time.Duration(ms) * time.Millisecond}, nodes)
	}
	for name, c := range map[string]struct {
		step observe.Step
		want int
	}{
		"it doubles":                   {observe.Step{Closed: closed(8, 20)}, 16},
		"it grows less near the aim":   {observe.Step{Closed: closed(8, 64)}, 10},
		"it shrinks in proportion":     {observe.Step{Closed: closed(8, 100)}, 6},
		"but by no more than half":     {observe.Step{Closed: closed(8, 900)}, 4},
		"slow hosts do not count":      {observe.Step{Closed: append(closed(3, 900), closed(5, 20)...)}, 16},
		"few nodes were ready":         {observe.Step{Closed: closed(2, 20)}, 8},
		"only the slow host was ready": {observe.Step{Closed: closed(1, 900)}, 4},
		"nothing is known":             {observe.Step{}, 8},
		"there was trouble":            {observe.Step{Closed: closed(8, 20), Troubled: true}, 4},
	} {
		if got := nextWidth(8, c.step, 80*time.Millisecond); got != c.want {
			t.Errorf("%s: %d nodes after 8, want %d", name, got, c.want)
		}
	}
}

func TestTheWindowChangesOnceForEachStep(t *testing.T) {
	f := fleetOf(180, 20, fleet.Release{Number: 3, RollbackTo: 1})
	f.Store.Latency, f.Step.Closed = 100*time.Millisecond, []time.Duration{time.Second}
	var w Window
	expect := func(what string, steps int, doubted bool, want int) {
		t.Helper()
		for range 3 {
			if w = w.after(f, Place{Release: 3, After: steps}, doubted); w.Next != want {
				t.Fatalf("%s: %d nodes, want %d", what, w.Next, want)
			}
		}
	}
	expect("a rollback begins at a tenth, whatever came before", 0, false, 18)
	expect("after a slow step", 1, false, 9)
	f.Step.Closed = slices.Repeat([]time.Duration{150 * time.Millisecond}, 9)
	expect("after one that took little more than the store does", 2, false, 10)
	f.Store.Latency, f.Step.Closed = time.Second, []time.Duration{time.Second}
	expect("a store that has slowed down is no excuse", 3, false, 5)
	f.Step.Closed = nil
	expect("in doubt", 4, true, 2)
}
