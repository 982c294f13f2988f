package node

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestAHeldRequestIsRefusedWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a wait behind Sluice's own work does not count", "q.heldUp.Load() == 0", "true", "TestARequestOutwaitsALargeCommitOnASlowStore"},
	})
}

func TestAHeldRequestRunsTwiceWithoutEachSafeguard(t *testing.T) {
	const courier, test = "../protocol/courier", "TestARequestIsHeldForLongerOnlyWhereThatIsSafe"
	mutant.MustFail(t, []mutant.Case{
		{Removal: mutant.Removal{Safeguard: "a window that has closed stays closed", Old: "d.Left() <= 0", New: "false"}, Package: courier, Test: test},
		{Removal: mutant.Removal{Safeguard: "no new window for a request with a key", Old: `"Idempotency-Key"`, New: `"None"`}, Package: courier, Test: test},
		{Removal: mutant.Removal{Safeguard: "no new window for a request that may have taken effect", Old: "!so.unknown", New: "true"}, Package: courier, Test: test},
	})
}

func TestAFullDiskStopsAnExportWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{{"a spool that outgrows its disk", "!isFull(err)", "true", "TestACellIsExportedAndImportedThoughTheDiskIsFull"}})
}
