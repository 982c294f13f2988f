package node

import "testing"

func TestOneCellTakesAllWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"one cell's reads leave slots for other cells", "p.size+spare-p.used", "min(spare, 0)", "TestAStuckCellsReadsLeaveSlotsToOtherCells"},
		{"a cell's share of the places shrinks as they fill", "held < free ||", "true ||", "TestAFewStuckCellsLeavePlacesToOtherCells"},
		{"calls without a transaction keep to their cell's share", "s.Gate.allowsCell", "func(int) bool { return true }", "TestCellsThatAreStuckInAdmitLeavePlacesToOtherCells"},
		{"a range that waits for the store leaves places to the others", "tenure != nil", "false", "TestARangeThatCannotBeReadLeavesPlacesToOtherRanges"},
		{"a slow cell's askers give way", "g.inside < g.most", "true", "TestAStuckCellsAskersGiveWayToOtherCells"},
		{"a cell that keeps answering is only busy", "< slowAfter", "< 0", "TestOnlyACellThatHasStoppedAnsweringHasTooManyAskers"},
		{"an asker with a short deadline is left to go on", "sched.EndsSoon(ctx)", "false", "TestAskersWithAShortDeadlineGoOnThoughTheyFillTheNode"},
		{"the backlog of a failover is no flood", "g.catchingUp()", "false", "TestTheBacklogOfAFailoverIsNoFlood"},
		{"work that frees places does not wait for one", "len(g.line) > 0", "false", "TestAskersThatHaveEveryPlaceDoNotKeepMigrationsOut"},
	})
}
