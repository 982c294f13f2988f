package bench

import (
	"maps"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestWaitsGoToThePhaseInWhichTheyWereDue(t *testing.T) {
	timeline := make([]worker.Slice, 9)
	for i := range timeline {
		timeline[i].Waits.Count = 1 << i
	}
	phases := fleet.Parts{{Name: "rehearsal", Took: 2 * time.Second}, {Name: "canary", Took: time.Millisecond}, {Name: "steps", Took: 3 * time.Second}}
	got := map[string]int{}
	for _, phase := range waitsByPhase(phases, timeline, -2*time.Second, time.Second) {
		got[phase.name] = phase.waits.Count
	}
	if want := map[string]int{"rehearsal": 0b1100, "canary": 0, "steps": 0b1110000, "afterwards": 0b110000000}; !maps.Equal(got, want) {
		t.Errorf("the phases have %v waits, want %v", got, want)
	}
}
