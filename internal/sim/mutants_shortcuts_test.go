package sim

import (
	"slices"
	"testing"
)

// shortcuts has tests that find out at once some mutants that the seeds also find out, but only after a search.
// A test of another package has its directory before its name.
var shortcuts = map[string]string{
	"a bequeathed tail that outlasts a trim":   "TestAMarkOutlivesEitherSide",
	"a commit in one tail object only":         "TestALogIsTrimmedWithoutPacksAndRecoveryStaysShort",
	"a fencer that completes a mark":           "TestAMarkOutlivesEitherSide",
	"a fresh tail object has all that is kept": "TestAMarkOutlivesEitherSide",
	"a giver that answers for a lagging lease": "../controller/observe/TestAGiverAnswersForALeaseThatLagsItsMark",
	"a lane's seal":                                              "TestARelayThatWakesAcknowledgesNothing",
	"a mark that outlasts a retirement":                          "TestAMarkOutlivesEitherSide",
	"a mark that outlasts a trim":                                "TestAMarkOutlivesEitherSide",
	"a number that is durable before it is used":                 "TestANumberIsNotUsedUntilItsSwapIsKnownToHaveLanded",
	"a number that only rises":                                   "TestARenumberedNodeKeepsItsFloor",
	"a number that outlasts a seal":                              "TestARenumberedNodeKeepsItsFloor",
	"a number that outlasts a trim":                              "TestARenumberedNodeKeepsItsFloor",
	"a past with the inherited tail":                             "TestPastStatesEqualThoseRecordedThroughEveryKindOfMove",
	"a quiet time only for a quiet log":                          "TestAQuietTimeCountsOnlyIfTheLogHasNotGrownSince",
	"a read lease that counts suspension":                        "TestASuspendedNodeAnswersNoStaleRead",
	"a relay that waits for the store":                           "TestALostEndIsNoticedWithoutAnyReport",
	"a second witness to an exit":                                "TestAWronglyReportedExitLosesNoWriteAndAllowsNoStaleRead",
	"a stalled fencer's recheck":                                 "TestAStalledFencerTakesNoDeletedLogForAShortOne",
	"a step ahead of its claim only if the record names it":      "TestRollbackFromTheCanaryTakesUnderTwoSeconds",
	"a tail object ends at the trim mark":                        "TestAPausedOwnerAcknowledgesNothingAfterItsLogIsDeleted",
	"an heir that waits for its lease to pack, split or hand on": "TestAnHeirWaitsForItsLeaseToHandOn",
	"an heir that waits for the mark":                            "TestStaleOrdersAreRefused",
	"answers wait for unsaved commits":                           "TestReadsWaitForUnsavedCommitsAndOtherwiseTouchNoStore",
	"closing every named lane":                                   "TestARelayRefusesAClosedNodeForTheRestOfItsLife",
	"compare-and-swap":                                           "../base/record/TestAnOldSwapFailsThoughItsValueHasReturned",
	"deleting a dead node's tail objects":                        "TestALogIsTrimmedWithoutPacksAndRecoveryStaysShort",
	"deleting a dead relay's lane":                               "TestARelayThatWakesAcknowledgesNothing",
	"deleting tail objects after the record drops them":          "TestALogIsTrimmedWithoutPacksAndRecoveryStaysShort",
	"fencing stops trimming":                                     "TestABusyNodeCanBeFenced",
	"granting a marked range to nobody else":                     "TestAMarkOutlivesEitherSide",
	"granting only under a number that the taker has":            "TestARenumberedNodeKeepsItsFloor",
	"keeping a log that a lease needs":                           "TestAMarkOutlivesEitherSide",
	"keeping a log that is ahead of its lease":                   "TestAMarkOutlivesEitherSide",
	"merging every fresh pack":                                   "TestGarbageGoesWhateverWasInterrupted",
	"naming a lane before using it":                              "TestALostEndIsNoticedWithoutAnyReport",
	"naming a volume in the swap that merges its packs":          "TestWhatWasDeletedExpiresInARangeThatNobodyWritesTo",
	"naming tail objects in the record":                          "TestALogIsTrimmedWithoutPacksAndRecoveryStaysShort",
	"no renewal by a retried append":                             "TestARetriedAppendDoesNotRenewTheReadLeaseOfANodeThatCannotReadItsRecord",
	"noting what history has lost":                               "TestWhatWasDeletedExpiresInARangeThatNobodyWritesTo",
	"packing a cell's commits before a large one":                "TestALeaseThatChangesDuringItsFenceIsNoDamage",
	"reading a dead node's number":                               "TestADeadNodeGetsOneReplacementOnTheNumberInItsRecord",
	"reading back after a 412":                                   "TestARelayThatWakesAcknowledgesNothing",
	"recurring sweeps":                                           "TestGarbageGoesWhateverWasInterrupted",
	"refusing a closed node":                                     "TestARelayRefusesAClosedNodeForTheRestOfItsLife",
	"renumbering only for the same program":                      "../protocol/fleet/TestANodeTakesOnlyTheNumberOfWhatItRuns",
	"renumbering only for the same settings":                     "../protocol/fleet/TestANodeTakesOnlyTheNumberOfWhatItRuns",
	"renumbering only to a release that has passed":              "../protocol/fleet/TestANodeTakesOnlyTheNumberOfWhatItRuns",
	"sparing packs that a swap may yet name":                     "../protocol/lease/TestGarbageIsWhatNoLeaseNamesOrCanComeTo",
	"sweeping a live log":                                        "TestATailObjectThatLandsLateIsSwept",
	"sweeping split ranges":                                      "TestGarbageGoesWhateverWasInterrupted",
	"the closed range":                                           "TestNobodyServesWhileAMarkIsUnknown",
	"the first-seal rule":                                        "TestARenumberedNodeKeepsItsFloor",
	"the floor":                                                  "TestARenumberedNodeKeepsItsFloor",
	"the floor in a mark":                                        "TestARenumberedNodeKeepsItsFloor",
	"the janitor":                                                "TestGarbageGoesWhateverWasInterrupted",
	"the kept seal":                                              "TestAPausedOwnerAcknowledgesNothingAfterItsLogIsDeleted",
	"the number as a fencer's floor":                             "TestARenumberedNodeKeepsItsFloor",
	"the number as a handoff's floor":                            "TestARenumberedNodeKeepsItsFloor",
	"the read lease":                                             "TestARetriedAppendDoesNotRenewTheReadLease",
	"the seal":                                                   "TestAPausedOwnerAcknowledgesNothingAfterItsLogIsDeleted",
	"the trim mark":                                              "TestAPausedOwnerAcknowledgesNothingAfterItsLogIsDeleted",
	"trimming a lane by its nodes' records":                      "TestALostEndIsNoticedWithoutAnyReport",
	"trimming only what no lease needs":                          "TestALogIsTrimmedWithoutPacksAndRecoveryStaysShort",
}

func TestEachShortcutIsThatOfASafeguard(t *testing.T) {
	for name := range shortcuts {
		if !slices.ContainsFunc(mutants, func(m removal) bool { return m.safeguard == name }) {
			t.Errorf("no mutant is called %q", name)
		}
	}
}
