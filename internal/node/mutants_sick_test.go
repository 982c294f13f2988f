package node

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestAHeldRequestIsRefusedWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a wait behind Sluice's own work does not count", "q.heldUp.Load() == 0", "true", "TestARequestOutwaitsALargeCommitOnASlowStore"},
		{"a starved node queues requests until its host is emptied", "order.ReliefExpected", "false", "TestBacklogOfAStarvedHostIsNotRefusedWhileReliefIsExpected"},
	})
}

func TestAHeldRequestRunsTwiceWithoutEachSafeguard(t *testing.T) {
	const courier, test = "../protocol/courier", "TestARequestIsHeldForLongerOnlyWhereThatIsSafe"
	mutant.MustFail(t, []mutant.Case{
		{Removal: mutant.Removal{Safeguard: "a window that has closed stays closed", Old: "d.request.TimeLeft(so.unknown) <= 0", New: "false"}, Package: courier, Test: test},
		{Removal: mutant.Removal{Safeguard: "no new window for a request with a key", Old: "d.keyed()", New: "false"}, Package: courier, Test: test},
		{Removal: mutant.Removal{Safeguard: "no extension for a request with a key", Old: "!d.keyed()", New: "true"}, Package: courier, Test: "TestALostAttemptIsRetriedLateOnlyIfItsCellStillKnowsIt"},
		{Removal: mutant.Removal{Safeguard: "a term stays once an attempt may have run", Old: "d.request.Retried", New: "false"}, Package: courier, Test: "TestARequestThatMayHaveRunIsNotDatedAgain"},
		{Removal: mutant.Removal{Safeguard: "a move gives no new window to what may be a repeat", Old: "!moved.HasFreeKey()", New: "false"}, Package: courier, Test: "TestMovesDoNotHoldARepeatPastItsKey"},
		{Removal: mutant.Removal{Safeguard: "no attempt after its term", Old: "q.HasEnded(c.View.BeganAge)", New: "false"}, Package: "./request", Test: "TestAnAttemptThatWaitsPastItsTermDoesNotRun"},
		{Removal: mutant.Removal{Safeguard: "an extended request is remembered for longer", Old: " + r.extension()", New: ""}, Package: "./request", Test: "TestAnExtendedRequestTakesEffectOnceThoughItsRetryIsLate"},
		{Removal: mutant.Removal{Safeguard: "no new window for a request that may have taken effect", Old: "!so.unknown", New: "true"}, Package: courier, Test: test},
	})
}

func TestAFullDiskStopsAnExportWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{{"a spool that outgrows its disk", "!isFull(err)", "true", "TestACellIsExportedAndImportedThoughTheDiskIsFull"}})
}
