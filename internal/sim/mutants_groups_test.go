package sim

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a held group stays on its release", "d.heldRanges[r]", "false"}, "TestAFixReachesTheCellsThatShareANodeWithAHeldGroup"},
		{removal{"no other cell moves before a group's stage is passed", "s.beforeGroup() && !s.GoesFirst(source)", "false"}, "TestSeeds/Grouped"},
		{removal{"a release is completed only without held groups", "n.OnlyHeld", "n.Apart"}, "TestSeeds/Grouped"},
		{removal{"a named cell's range is split until it has no other", ", strangers > 0", ""}, "TestNoCellThatExistsGoesWithAGroupAndLaterOnesAreCounted"},
		{removal{"a held release stays in the history", " && !f.Progress.Keeps(number)", ""}, "TestAHeldGroupOutlastsTheHistoryAndThenCatchesUp"},
		{removal{"a range that was left behind and has lost its holder stays on its release", "p.Record.Progress.Keeps(floor)", "false"}, "TestARangeThatAHoldHasLeftBehindWaitsForItsCatchUp"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}
