package comparison

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestWhatHasNotRunPassesWithoutEachSafeguard(t *testing.T) {
	mutant.MustFail(t, []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "a shape for which no time was left is unfinished", Old: "e.hurried(s)", New: "e[:0].hurried(s)"},
		Package: ".", Test: "TestAShapeForWhichNoTryHasTimeHoldsTheRelease",
	}, {
		Removal: mutant.Removal{Safeguard: "no saved list outlasts a difference", Old: "len(r.Suspects) > 0", New: "false"},
		Package: ".", Test: "TestANewLeaderRunsOnlyWhatIsLeftOfTheListUnlessARouteHasDiffered",
	}, {
		Removal: mutant.Removal{Safeguard: "a refusal clears no route that has differed when served", Old: "found.HasTriedServed(route)", New: "found.HasTried(route)"},
		Package: ".", Test: "TestARefusalSettlesOnlyARouteThatHasDifferedOnRefusals",
	}})
}
