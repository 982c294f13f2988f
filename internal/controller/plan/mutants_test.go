package plan

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardIsMissed(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, with, without, test string }{
		{"a release is a standard while a node of it serves", "!d.Holders.Any(serves)", "serves != nil", "TestAReleaseThatCrashesIsAStandardWhileItsNodesServe"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: ".", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
