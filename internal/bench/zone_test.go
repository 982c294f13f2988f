package bench

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
)

func TestTheSuccessorOfATakerIsACasualtyToo(t *testing.T) {
	got := casualtiesIn([]string{
		"the gate is open; rollout moves all cells from early to before (release 2 has failed 0 of 9 requests)",
		"recovering 5 ranges of lost to early, taker: it and its host are silent",
		"the gate is open; rollout moves all cells from taker to after, all cells from healthy to spared (release 2 has failed 0 of 9 requests)",
	})
	if want := []string{"after", "early", "lost", "taker"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheLostHostsAreThoseOfTheRelaysZone(t *testing.T) {
	var processes []rig.Process
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		processes = append(processes, rig.Process{Role: "supervisor", Host: name, Zone: []string{"x", "y", "z"}[i%3], Relay: name == "e"})
	}
	if got := zoneOf(processes); !slices.Equal(got, []string{"e", "b"}) {
		t.Errorf("got %v", got)
	}
}
