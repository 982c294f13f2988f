package node

import "testing"

func TestCommandsForAllCellsGoWrongWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a cell takes a fleet's letter once", "had || err != nil", "had && err != nil", "TestARepeatedLetterReachesOnlyTheCellsThatLackIt"},
		{"a page of letters is saved before it is answered", "range proofs", "range proofs[:0]", "TestNoLetterCountsBeforeItIsSaved"},
		{"OnRestore comes before the app's other code", "timer.Due == 0", "timer.Due >= 0", "TestOnRestoreRunsOnceAndBeforeAnyRequest"},
	})
}
