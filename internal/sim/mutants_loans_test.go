package sim

// These safeguards keep the rules of borrowed tail objects, which journal/borrowed-tails.md lists.
func init() {
	const either, packed, older = "TestALoanOutlivesEitherSide", "TestALoanGivesNoCommitThatIsInAPack", "TestLoansEndForProcessesThatKnowNone"
	for _, m := range []struct {
		removal
		test string
	}{
		{removal{"naming loans in the record", "s.Borrowed = borrowed", "s.Borrowed = borrowed[:0]"}, either},
		{removal{"carrying what the loans lack", "left[carried] == 0", "c.Slot != lease.CarriedSlot"}, either},
		{removal{"lending on what was borrowed", "range c.borrowed", "range c.borrowed[:0]"}, either},
		{removal{"no trim between a loan and its will", "defer trimAgain()", "trimAgain()"}, either},
		{removal{"borrowing once at most", "!c.borrowsNoMore && ", ""}, either},
		{removal{"sparing the tail objects that an heir names", "n.Will == nil ||", "true ||"}, either},
		{removal{"sparing the tail objects that a giver names", " && !namedFrom(authorOf(key), key)", ""}, either},
		{removal{"deleting a dead node's loans", "loanKeys(loans)...", "loanKeys(loans[:0])..."}, "TestWillsInARowSaveOnlyTheLastMomentsWrites"},
		{removal{"the epoch in a share", "c.Epoch == share.Epoch && ", ""}, packed},
		{removal{"the position in a share", " && c.Slot >= share.LogFrom", ""}, packed},
		{removal{"lending on only what is in no pack", " && l.LogFrom <= lease.CarriedSlot", ""}, packed},
		{removal{"noticing a lost loan", "lackedBy(l, r.loans)", "lackedBy(l, nil)"}, "TestALostLoanIsDamageUntilItIsPutBack"},
		{removal{"a number that the lost node cannot use", "frozen.Tails.To + 1", "frozen.Tails.To"}, older},
		{removal{"no loan after a flush", "end > 0", "false"}, "TestAnErasureReachesWhatIsLent"},
		{removal{"a sweep that rollouts do not put off", "c.clock.Now()+estate.ExactIn", "c.clock.Now()+time.Hour"}, "TestRolloutsDoNotKeepALentObjectForOverAnHour"},
	} {
		mutants, shortcuts[m.safeguard], scripted[m.safeguard] = append(mutants, m.removal), m.test, m.test
	}
}
