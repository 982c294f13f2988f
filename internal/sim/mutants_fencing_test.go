package sim

// These safeguards matter only when a call breaks at one moment, the store loses objects, a preview's supervisor is wrong, or a range is too large.
func init() {
	const lostEnd = "TestALostEndIsNoticedWithoutAnyReport"
	for m, test := range map[removal]string{
		{"refusing a withdrawn order", "o.Number != 0 && o.Number <= b.withdrawn", "false"}:                                 "TestANodeRefusesAnOrderThatArrivesAfterItsWithdrawal",
		{"reporting an abandoned order", "= abandoned", "= 0 * abandoned"}:                                                  "TestANodeReportsAWithdrawnOrderUntilItHasEnded",
		{"recording how far a log is saved", "w.unrecorded.saved(b, w.store.Clock.Now())", "_ = b"}:                         lostEnd,
		{"leaving a log open whose end is lost", "l.endIsLost()", "false"}:                                                  "TestEveryWriteIsBackOnceALostEndIs",
		{"recording how far a lane is saved", " || next < h.awaitedNext", ""}:                                               lostEnd,
		{"a second witness to a preview's exit", `addr != "" && r.portClosed(ctx, addr, head)`, "addr != head.Target+`!`"}:  "TestAPreviewWhoseExitIsWronglyReportedAnswersNoStaleRead",
		{"giving up a merge that the store refuses", "errors.Is(err, bucket.ErrRefused)", "false"}:                          "TestARangeThatIsTooLargeToMergeDoesNotStopOtherRangesCompactions",
		{"noting every failover", `if l.TakenFrom != "" && l.TakenFrom != lease.Nobody {`, "if false {"}:                    "TestALeaseFromBeforeATakeoverIsDamageThoughItsTakerDiedAtOnce",
		{"reading what a lease has reached before a takeover", "current.Revision < departed[current.Value.Range]", "false"}: "TestALeaseFromBeforeATakeoverIsDamageThoughItsTakerDiedAtOnce",
		{"saving the note that a lost taker owed", `from != "" && from != lease.Nobody`, "false"}:                           "TestALeaseFromBeforeATakeoverIsDamageThoughItsTakerSavedNoNote",
		{"saying that a node lets ranges go", "g.journal.LetGo()", "ctx.Err()"}:                                             "TestALeaseFromBeforeItsHolderLetItGoIsDamage",
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), test
	}
}
