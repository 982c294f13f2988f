package undo

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// The model runs, postpones and cancels timers by a clock that may be ahead, in a program that may not say when it cancels.
func TestACancelledTimerIsNeverPassedOverAndOneThatRanIsNeverHarm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		says, ahead := rapid.Bool().Draw(t, "says"), rapid.Int64Range(0, timersLead-1).Draw(t, "ahead")
		names, now := []string{"a", "b", "c"}, int64(1000)
		states := []Pending{{}}
		for _, name := range names {
			states[0][name] = Work{Due: (now + rapid.Int64Range(0, 200).Draw(t, "due")) * 1000, Begun: rapid.Bool().Draw(t, "failed")}
		}
		var steps cellops.Steps
		cancelled := false
		for i := range rapid.Uint64Range(1, 8).Draw(t, "steps") {
			now += rapid.Int64Range(0, 60).Draw(t, "seconds")
			step := cellops.Step{Stamp: cellops.Stamp{At: now}, Origin: cellops.Origin{Maker: cellops.ByUpkeep}, From: i, To: i + 1}
			if rapid.Bool().Draw(t, "writes") {
				step.Maker = cellops.ByApp
			}
			state, name := maps.Clone(states[i]), rapid.SampledFrom(names).Draw(t, "timer")
			timer, isSet := state[name]
			isDue := isSet && (timer.Begun || timer.Due/1000 <= now+ahead) // A new release hastens one that has failed.
			switch action := rapid.SampledFrom([]string{"runs", "runs", "fails", "cancels"}).Draw(t, "action"); {
			case action == "runs" && isDue:
				delete(state, name)
			case action == "fails" && isDue:
				state[name] = Work{Due: (now + 100) * 1000, Begun: true}
			case action == "cancels" && isSet:
				delete(state, name)
				step.Maker, step.Cancels, cancelled = cellops.ByApp, says, true
			}
			steps, states = append(steps, step), append(states, state)
		}
		at := func(p cellops.Position) (Pending, error) { return states[p.Commit], nil }
		got, _ := Suspect{last: len(steps) - 1}.ComparePending(steps, states[0], states[len(steps)], at)
		if cancelled && (got == cellops.Same || says && got != cellops.Different) || !cancelled && got == cellops.Different {
			t.Fatalf("got %d after %+v", got, steps)
		}
	})
}
