package sim

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// The simulation has no HTTP, no real supervisor and no cloned process, so tests of other packages find these out.
func TestEachSafeguardOutsideTheSimulationIsMissed(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct {
		removal
		pkg, test string
	}{
		{removal{"naming the lane of a batch that passes another", "r.sent = max(r.sent, b.number+1)", "_ = r"}, "engine/nodelog", "TestABatchThatPassedALateOneIsNeverTakenForDamage"},
		{removal{"one content for each batch", "b.Number < r.fresh &&", "false &&"}, "relay", "TestARelayAcknowledgesOneContentForEachBatch"},
		{removal{"no swap without an ETag", "old.Revision > 0 &&", "false &&"}, "base/record", "TestNoSwapIsUnconditional"},
		{removal{"probing for the ETag of a read", "err == nil &&", "false &&"}, "base/record", "TestAStoreThatGivesNoETagFailsTheProbe"},
		{removal{"leaving the process of a copied record alone", "n.home.isOriginal(n.saved)", "true"}, "supervisor", "TestASupervisorInACopiedDirectoryLeavesTheOriginalsNodesAlone"},
		{removal{"no flood from a node that serves nothing", "n.reportsRanges()", "n.Holds()"}, "controller/observe", "TestOnlyANodeThatServesShowsThatItsReleaseLags"},
		{removal{"no flood without bytes", "o.Now; report.Storage.FallenBehind", "o.Now; true"}, "controller/observe", "TestLagIsAFloodOnlyIfWritesCauseIt"},
		{removal{"checking an order before its method", "n.CheckOrder(o.head())", "error(nil)"}, "protocol/control", "TestARefusedOrderNeverReachesItsMethod"},
		{removal{"the faults of a release that was rolled back excuse only the rollback", "&& !rollsBack:", "&& false:"}, "protocol/evidence", "TestTheFaultsOfAReleaseThatWasRolledBackExcuseOnlyTheRollback"},
		{removal{"checking the epoch of any call", "rpc.CheckLeader(n.checkEpoch, operations)", "operations"}, "node", "TestADeposedLeadersCallsHaveNoEffect"},
		// The wait also ends the successors, so the seeds seldom need this gate.
		{removal{"no cell moves while a difference waits", "return f.roll.Differing", "return nil"}, "controller/plan", "TestEachGateByItselfKeepsAStepFromBeingTaken"},
		// A comparison that ends early gets a second try, which hides this from most seeds.
		{removal{"waiting for every holder's findings", "h.ended == 0 ||", "h.found == nil ||"}, "controller/plan/comparison", "TestATryLastsWhileAHolderStillCompares"},
		{removal{"comparing a rollback to a release that is not known to be good", "f.Newest.SkipsStops()", "f.Newest.RollbackTo != 0"}, "controller/plan/comparison", "TestARollbackToAReleaseThatIsNotKnownToBeGoodIsCompared"},
		{removal{"comparing again only once the fleet is well", "s.isWell()", "true"}, "controller/plan/comparison", "TestNoTryIsSpentWhileAHolderIsLost"},
		{removal{"a failover does not turn the comparison off", "s.Holders.Any(s.isDue)", "s.Holders.Any(func(n *diagnose.Node) bool { return s.isDue(n) && !n.Gone() })"}, "controller/plan/comparison", "TestAReleaseThatComesInAFailoverIsComparedAfterIt"},
		{removal{"findings outlast their set", "m.past.with(t.reportOf(name)...)", "m.past.with()"}, "controller/plan/comparison", "TestFindingsAndTimeAddUpAcrossPurges"},
		{removal{"a purge uses up no start", "seen[0].Dismissed || seen[1].Dismissed || seen[2].Dismissed", "false"}, "controller/plan/comparison", "TestFindingsAndTimeAddUpAcrossPurges"},
		{removal{"fleets that take turns to be compared", "case full &&", "case false &&"}, "controller/plan/comparison", "TestAFleetWaitsForItsTurnAtHostsThatAreFull"},
		{removal{"a route that nobody has tried is unfinished", "e.untried()", "e[:0].untried()"}, "controller/plan/comparison", "TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds"},
		{removal{"a comparison that holders did not finish is unfinished", "if tooMuch {", "if tooMuch && false {"}, "controller/plan/comparison", "TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds"},
		{removal{"a fleet that has lost its samples is not a quiet one", "!tooMuch &&", "false &&"}, "controller/plan/comparison", "TestAFleetThatHasLostItsSamplesIsNotTakenForOneWithoutUsers"},
		{removal{"a shape whose trial showed nothing is unfinished", "e.missed(s)", "e[:0].missed(s)"}, "controller/plan/comparison", "TestAShapeWhoseTrialShowedNothingHoldsItsRouteUntilItHasHadAnother"},
		{removal{"a release that gets cells during a try is compared too", "n != nil &&", "false &&"}, "controller/plan/comparison", "TestAReleaseWhoseCellsAreOnTheirWayIsComparedToo"},
		{removal{"a stored sample that has not run is unfinished", "t.unrun(s, e)", "t.unrun(s, e)[:0]"}, "controller/plan/comparison", "TestAStoredShapeThatHasNotRunHoldsTheReleaseThoughItsRouteHas"},
		{removal{"a route of whose writes none has counted is unfinished", "e.untested()", "e[:0].untested()"}, "controller/plan/comparison", "TestARouteIsUntestedUntilOneOfItsWritesCounts"},
		{removal{"no comparison begins without the stored samples", "s.Sealing.SamplesUnread", "false"}, "controller/plan/comparison", "TestNoComparisonBeginsBeforeTheIndexIsRead"},
		{removal{"a release that lacked samples is compared again", "saved &&", "false &&"}, "controller/plan/comparison", "TestAReleaseThatLackedSamplesIsComparedAgainOnceRequestsHaveCome"},
		{removal{"no sample of a cell is stored during its purge", "s.Touches(b.purging)", "false"}, "controller/samplebook", "TestAPurgeRemovesEachSampleWithSomethingOfItsCellHoweverLateThatLands"},
		{removal{"a doubt is unfinished", "Doubts()...", "Doubts()[:0]..."}, "controller/plan/comparison", "TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../" + m.pkg, Test: m.test})
	}
	mutant.MustFail(t, cases)
}
