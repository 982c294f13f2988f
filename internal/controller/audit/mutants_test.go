package audit

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// Without -mutants, this checks only that each edit still applies and compiles.
func TestTheTrailFailsWithoutEachSafeguard(t *testing.T) {
	const flood = "TestAFloodOfRefusalsIsCountedAndHidesNobodyElses"
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, old, new, test string }{
		{"an audit entry has no cell's name", `= "", HashOf(e.Cell)`, "= e.Cell, HashOf(e.Cell)", "TestAnErasedNameLeavesTheStoreAndItsEntriesStay"},
		{"refusals are saved at a bounded pace", "r.pace.Reserve().Delay()", "0", flood},
		{"refusals take a bounded number of objects", "!r.latest.takes(e)", "true", flood},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: ".", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
