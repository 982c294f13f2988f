package undo

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// The model keeps each state whole, as the releases of the writes that it has.
func TestNoWriteOfTheReleaseStaysUnnamedInARepairedCell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var steps cellops.Steps
		states, release, brought := [][]int{{1}}, 1, false
		lastRepair := 0
		for i := range rapid.IntRange(1, 10).Draw(t, "steps") {
			earlier := release
			release += rapid.SampledFrom([]int{0, 0, 1}).Draw(t, "releases")
			step := cellops.Step{Stamp: cellops.Stamp{At: int64(i + 10), Release: release}, From: uint64(i + 1), To: uint64(i + 2), Commits: 1, Existed: true, Exists: true}
			step.Origin = cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced, Repairs: true, BackupAge: 100, BackupCommit: step.From}
			state := states[i]
			switch rapid.SampledFrom([]string{"write", "write", "write", "keeps", "goes back", "brings"}).Draw(t, "kind") {
			case "write":
				step.Origin, state = cellops.Origin{Maker: cellops.ByApp, Impact: cellops.DataChanged}, append(slices.Clip(state), release)
			case "keeps":
				step.LostSince = 1
			case "goes back":
				to := rapid.IntRange(lastRepair, i).Draw(t, "to")
				step.BackupCommit, state = uint64(to+1), states[to]
			case "brings":
				step.LostSince, step.BackupCommit, brought = 1, step.From+1, true
				state = append(slices.Clip(state), rapid.IntRange(earlier, release).Draw(t, "lost"))
			}
			if step.Repairs {
				lastRepair = i + 1
			}
			steps, states = append(steps, step), append(states, state)
		}
		d, now := Decide(steps, releaseTwo), states[len(steps)]
		_, unshown := Shown(steps, releaseTwo)
		left := now
		if d.Verdict == cellops.Take {
			left = states[d.To.Commit-1]
		}
		if slices.Contains(left, 2) && !d.Unsure || d.Unsure && !brought || d.Unsure != errors.Is(unshown, cellops.ErrLostInRepair) {
			t.Fatalf("%v is left of %v, by %+v and %v", left, now, d, unshown)
		}
		if first := slices.Index(now, 2); d.Verdict == cellops.Take && !d.Unsure && (first < 0 || !slices.Equal(left, now[:first])) {
			t.Fatalf("%v goes back to %v", now, left)
		}
	})
}
