package sim

// These safeguards matter only when the store is slow, queues its calls, or fails some of them.
func init() {
	for m, test := range map[removal]string{
		{"patience that stretches with the store", "now-c.sent < patienceInTrips*g.took(longest, now)", "false"}:            "../base/bucket/TestNoCallIsRepeatedOnceAStoreIsKnownToBeSlow",
		{"repeating no call that stands in a queue", "return !overtaken &&", "return false && !overtaken &&"}:               "../base/bucket/TestCallsThatStandInAQueueAreNotRepeated",
		{"a window for writes alone", "[]*window{&p.writes, &p.all}", "[]*window{&p.all}"}:                                  "TestLostNodesCellsComeBackOnAStoreWithAQueue",
		{"a handoff that lets go while the store holds it up", "end(errHeldUp)", "return"}:                                  "TestAHandoffThatMeetsAFailingRangeLetsTheOthersGoOn",
		{"a long shot at a silent store", "g.longShot == nil || ", "g.longShot != nil && "}:                                 "../base/bucket/TestALoneImpatientCallerHearsAVerySlowStore",
		{"an anchor from about when a batch was sent", "b.wary-w.anchor.at >= AnchorTime", "false"}:                         "TestASlowStoreAcknowledgesNoWriteThatComesLongAfterTheLastCheck",
		{"an anchor from about when a slot was sent", "c.awaitAnchor(c.ctx, sent)", "c.awaitAnchor(c.ctx, sent-time.Hour)"}: "TestASlowStoreAcknowledgesNoWriteThatComesLongAfterTheLastCheck",
		{"a margin that grows with the lease", "max(Margin, lease/(RoomyLease/Margin))", "Margin"}:                          "../engine/nodelog/TestAFencersWaitAllowsForClocksThatDifferByThreePerCent",
		{"a read lease that ends with its anchor", "min(w.sent+w.lease, w.anchor.at+anchoredReads)", "w.sent + w.lease"}:    "TestASlowStoreAcknowledgesNoWriteThatComesLongAfterTheLastCheck",
		{"remembering the jumps of the cluster's clock", "jump(counted, d.At)", "jump(counted, counted)"}:                   "TestAJumpOfTheClustersClockDeletesNoHistory",
		{"reading ahead finds no damage", "c.damage, c.clear = nil, 0", ""}:                                                 "TestALaneThatWasReadAheadAndWentOnIsRecoveredWhole",
		{"excusing the lag that a slow store causes", "timing.Lag+o.Trips(timing.LagTrips)", "timing.Lag"}:                  "TestAStoreThatTurnsSlowOnlySlowsRequests",
		{"a relay's quiet time only for the log's last batch", "quiet.Next >= end", "true"}:                                 "TestARelaysQuietTimeSaysNothingOfBatchesThatWentElsewhere",
		{"no head start in a flood", "g.flooded()", "g.books.fallenBehind()"}:                                               "TestAnHeirWaitsForNoHeadStartInAFlood",
		{"telling a slow store from one that is away", "awayTrips*", "0*"}:                                                  "TestAStoreThatHasJustTurnedSlowIsNotTakenToBeAway",
		{"refusing nothing once the store is back", "return lag > 0 &&", "return true || lag > 0 &&"}:                       "TestNoRequestIsRefusedOnceARestartedStoreIsBack",
		{"checks that outwait a slow store", "bucket.Patiently(w.ctx)", "w.ctx"}:                                            "TestANodeOnALaneHearsASlowStoreAtItsFirstCheck",
		{"no successor starts while a holder cannot save", "f.Unsaved", "false"}:                                            "../controller/plan/TestNoSuccessorStartsWhileAHolderCannotSave",
		{"few replacements while the store is in doubt", "p.StoreInDoubt", "false"}:                                         "../controller/plan/TestFewReplacementsStartWhileMostHostsCannotSave",
		{"no holder is blamed for a key that the leader cannot get either", "d.Excused(n.Node)", "false"}:                   "TestAStarvedStoreProcessOnlyDelaysARollout",
		{"no new node is blamed for a key that the leader cannot get either", "d.Excused(n.Node)", "false"}:                 "TestAStarvedStoreProcessOnlyDelaysARollout",
		{"a second look at logs that stood still", "still, err = j.stillAfter", "_, err = j.stillAfter"}:                    "TestAStarvedStoreProcessOnlyDelaysARollout",
	} {
		mutants, shortcuts[m.safeguard] = append(mutants, m), test
	}
}
