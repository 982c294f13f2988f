package sim

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardOfColdDataIsMissed(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct {
		removal
		pkg, test string
	}{
		{removal{"a slice's checksum that depends on its block", "ofBlock+uint32(place)", "0"}, "engine/pack", "TestOnlyTheRightSlicePassesForIt"},
		{removal{"history of all the slices that a step cuts off", "step.Keep < size", "step.Keep < size && false"}, "engine/history", "TestACutKeepsThePastOfSlicesThatNoCommitWrote"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../" + m.pkg, Test: m.test})
	}
	mutant.MustFail(t, cases)
}
