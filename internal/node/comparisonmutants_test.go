package node

import "testing"

func TestAComparisonGoesWrongWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a stale cache is no difference", "all[0].Met &&", "false &&", "TestAQuietFleetsStandingSampleShowsWhatDiffers"},
		{"a write that now does nothing is no trial", "s.isOld() && old.Wrote == nil", "false", "TestAnInheritedWriteThatTheOldReleaseNoLongerDoesLeavesItsRouteUntested"},
		{"a stale cache is no reason to leave a write uncompared", "if all[0].Met {", "if false {", "TestAFreshWriteThatTheOldReleaseDoesNotRepeatIsNamedUnlessAStaleCacheExplainsThat"},
		{"a route that can have no sample which counts holds nothing", "p.round.isFresh(s) &&", "false &&", "TestAFreshWriteThatTheOldReleaseDoesNotRepeatIsNamedUnlessAStaleCacheExplainsThat"},
		{"an order that is older than a purge brings nothing of the cell back", "t.round.purges,", "t.round.purges[:0],", "TestARoundRunsNoStoredSampleOfACellThatItsNodeHasPurged"},
		{"a sample that differed is tried again", "owed := !d.cleared", "owed := false && !d.cleared", "TestASampleThatDifferedIsTriedByTheNextComparisonThoughOthersHaveTakenItsPlace"},
		{"a trial does not wait for retries", "calls.endAfterCall(ctx)", "context.WithCancel(ctx)", "TestAnEventThatWaitsToRepeatACallEndsItsTrialAndWhatItSentIsCompared"},
		{"a doubt outlasts its round", "doubts.openIn(known)", "doubts.openIn(nil)", "TestALaterRoundSettlesADoubtWhoseRepeatsWereCutOff"},
		{"a seed is no difference", "c.Seeded > 0,", "", "TestAValueThatEachProcessFixesIsNoDifferenceAndHidesNone"},
		{"a seed hides no difference that stands", "c.Stands > 0", "false", "TestNoNoiseOutweighsASampleThatIsProvenOrStands"},
		{"an expired token is replaced by a later request's", "turnedAway &&", "false && turnedAway &&", "TestAStoredWriteWhoseTokenHasExpiredRunsAtItsOwnTimeOrWithALaterToken"},
		{"noise erases no proof", "c.Proven > 0", "false", "TestNoNoiseOutweighsASampleThatIsProvenOrStands"},
		{"a failure that only the seal explains is no trial", "now == compare.Fails", "false", "TestAShapeThatFailsOnlyWhenSealedHasNotBeenTried"},
		{"each shape of request is tried", `s.served != ""`, "false", "TestARoundThatIsShortOfTimeStillTriesEachShapeOfRequest"},
		{"no sample of a purged cell is inherited", "svc.hasJustPurged(b.Trial.Cell)", "false", "TestSamplesGoToACellsNextHolderUnlessThatHasJustPurgedIt"},
		{"a route's name has only the program's words", "c.Vocabulary.BeginsPath(word)", "true", "TestARouteThatIsNamedAfterItsPathHasNoWordOfAUsers"},
		{"a process that had no time to fetch its keys is no difference", "all[1].Primed <", "false && 0 <", "TestAProcessThatStalledAsItFetchedItsKeysIsNoDifference"},
		{"no other sample stands for one that has differed", "s.DifferedFrom == 0 &&", "", "TestANodesOwnSampleStandsForAStoredOneOfItsShapeOnlyOnItsOwnState"},
		{"a sample is followed by another cell's", "r.trio.compared &&", "false &&", "TestACacheWhoseKeyLacksTheCellShowsThoughItsRouteHasOneShape"},
		{"fresh processes run another cell's sample first", "t.round.service.samples.partnerOf(s, t.round.spent, false)", "latest", "TestFreshProcessesRunAnotherCellsReadThatTheHolderHasYetToRun"},
		{"a sample on a later state covers no stored one", "&& !r.trio.sample.outdated", "", "TestANodesOwnSampleStandsForAStoredOneOfItsShapeOnlyOnItsOwnState"},
	})
}
