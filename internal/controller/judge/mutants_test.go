package judge

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestSoundReleasesAreBlamedWithoutEachSafeguard(t *testing.T) {
	mutant.MustFail(t, []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "a flood is not the release's doing", Old: "t.weighDemand(span)", New: "false"},
		Package: ".", Test: "TestAFloodOfCostlyRequestsAsARolloutEndsIsNoVerdict",
	}})
}
