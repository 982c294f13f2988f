package sim

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a held group stays on its release", "case n.OnHold, s.f.StaysBehind(n), s.Bakes():", "case s.f.Reached(), s.Bakes():"}, "TestSeeds/Grouped"},
		{removal{"no other cell moves before a group's stage is passed", "s.beforeGroup() && !s.GoesFirst(source)", "false"}, "TestSeeds/Grouped"},
		{removal{"a release is completed only without held groups", `n.OnHold && n.Group != ""`, `n.Apart`}, "TestSeeds/Grouped"},
		{removal{"a named cell's range is split until it has no other", "strangers > 0, unsure", "unsure"}, "TestNoCellThatExistsGoesWithAGroupAndLaterOnesAreCounted"},
		{removal{"a held release stays in the history", " && !f.Progress.Keeps(number)", ""}, "TestAHeldGroupOutlastsTheHistoryAndThenCatchesUp"},
		{removal{"a held range that has lost its holder stays on its release", "p.Record.Progress.Keeps(floor)", "false"}, "TestAHeldRangeThatHasNoHolderStaysOnItsRelease"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}
