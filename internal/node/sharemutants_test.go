package node

import "testing"

func TestOneCellTakesAllWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"one cell's reads leave slots for other cells", "p.size+spare-p.used", "min(spare, 0)", "TestAStuckCellsReadsLeaveSlotsToOtherCells"},
		{"a cell's share of the places shrinks as they fill", "fits(free) ||", "true ||", "TestAFewStuckCellsLeavePlacesToOtherCells"},
		{"the last places are for cells that have hardly any", "held < 2 ||", "true ||", "TestADozenStuckCellsLeavePlacesToOtherCells"},
		{"all askers together leave places to a jammed gate", "g.isJammed(now)", "false", "TestAFloodOfAskersLeavesPlacesToOtherCells"},
		{"a cell's reads leave cores to other cells", "case shared:", "case false:", "TestReadsThatSpinAmongReadsThatEndLeaveCoresToOtherCells"},
		{"calls without a transaction keep to their cell's share", "s.Gate.allowsCell", "func(int) bool { return true }", "TestCellsThatAreStuckInAdmitLeavePlacesToOtherCells"},
		{"a range that waits for the store leaves places to the others", "tenure != nil", "false", "TestARangeThatCannotBeReadLeavesPlacesToOtherRanges"},
		{"a slow cell's askers give way", "g.inside < g.most", "true", "TestAStuckCellsAskersGiveWayToOtherCells"},
		{"a cell that keeps answering is only busy", "< slowAfter", "< 0", "TestOnlyACellThatHasStoppedAnsweringHasTooManyAskers"},
		{"an asker with a short deadline is left to go on", "sched.EndsSoon(ctx)", "false", "TestAskersWithAShortDeadlineGoOnThoughTheyFillTheNode"},
		{"the backlog of a failover is no flood", "g.catchingUp()", "false", "TestTheBacklogOfAFailoverIsNoFlood"},
		{"work that frees places does not wait for one", "len(g.line) > 0", "false", "TestAskersThatHaveEveryPlaceDoNotKeepMigrationsOut"},
	})
}
