package sim

// These safeguards keep trouble with the store or the processors from causing more work.
func init() {
	for m, test := range map[removal]string{
		{"a budget for extra calls", "b.saved > 0", "true"}:                                                           "../base/bucket/TestThrottledCallsAreRepeatedAtAPaceAndAllGoOnOnceItEnds",
		{"one check at a time", " || w.checks.underWay()", ""}:                                                        "TestNoBatchLeavesWhileACheckIsUnderWay",
		{"late lanes that keep their riders", "now < r.excusedUntil", "false"}:                                        "../relay/TestLateLanesKeepTheirRiders",
		{"patience with a relay that was only late", "now < r.provedUntil", "false"}:                                  "../relay/TestRelaysThatLoseTimeCostFewCalls",
		{"a window that outlasts a late slot", "(h.left - unsaved[0].left) /", "0 /"}:                                 "TestALaneGoesOnPastASlotThatHangs",
		{"no excuse from a relay that has long been stalled", " && !h.stalled(now-excuse)", " && excuse >= 0"}:        "TestNodesLeaveRelaysThatHaveBothLostTheStore",
		{"no word for the store from a relay that does not hear it", "throttled ||", "true ||"}:                       "TestARelaysFailureCostsAShortWait",
		{"upkeep that slows down when appends do", "case late && began >= u.cutAt:", "case false:"}:                   "../engine/governor/TestUpkeepLeavesAStrainedStoreToTheAppendsAndKeepsASmallShare",
		{"an heir that leaves a working giver alone", "max(l.since, time.Duration(s.grantedAt.Load()))", "l.since"}:   "TestAnHeirLeavesItsLeasesToAGiverThatIsOnlySlow",
		{"no successor is thrown away for its silence on a busy host", "d.waitsForCore(n)", "false"}:                  "TestSuccessorsThatWaitForCoresAreNotStartedAgain",
		{"no stepping down for a standby that only has less to do", "2*leader.Own > 1 || leader.Busy &&", "false &&"}: "TestALeaderStepsDownOnlyForAStandbyThatWouldStayPrompt",
		{"a queue for each process of the store", "(spread); ok {", "(spread); ok && false {"}:                        "../base/bucket/TestCallsThatQueueAtOneProcessAreNotRepeatedThoughAnotherAnswers",
	} {
		mutants, shortcuts[m.safeguard] = append(mutants, m), test
	}
}
