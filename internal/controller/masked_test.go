package controller

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheMaskIsMadeAnewForEachReleaseAndEachDryRun(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var m masked
		var f fleet.Fleet
		var dryRun, before fleet.Release
		for _, step := range rapid.SliceOf(rapid.SampledFrom([]string{"release", "dry run", "nothing"})).Draw(t, "steps") {
			switch step {
			case "release":
				f.Releases = append(f.Releases, fleet.Release{Number: len(f.Releases) + 1})
			case "dry run":
				before, dryRun = dryRun, fleet.Release{Number: dryRun.Number - 1}
			}
			if changed := m.follow(f, dryRun); changed != (step != "nothing") {
				t.Fatalf("after %s, changed is %t", step, changed)
			}
			if got := []int{m.dryRuns[0].Number, m.dryRuns[1].Number}; !slices.Equal(got, []int{dryRun.Number, before.Number}) {
				t.Fatalf("the mask is for the dry runs %v", got)
			}
		}
	})
}
