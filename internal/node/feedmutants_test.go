package node

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestAPreviewReachesTheConsumerWithoutItsSafeguard(t *testing.T) {
	mutant.MustFail(t, []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "a preview has no consumer", Old: `f.Parent != ""`, New: "false"},
		Package: "../protocol/fleet", Test: "TestNoPreviewOrTestHasProductionsConsumer",
	}})
}

func TestTheFeedGoesWrongWithoutEachSafeguard(t *testing.T) {
	const replacements, hang = "TestEachReplacementIsAnEntryThatBeginsAnEpoch", "TestAnEntryOnWhichTheConsumerHangsHoldsUpOnlyItsCell"
	failWithout(t, []removal{
		{"an entry leaves only once it is saved", "p.proof)", "kernel.Proved{})", "TestOnlySavedEntriesLeaveAndManyCellsShareAPost"},
		{"only a 2xx takes entries", "answer.StatusCode/100 != 2", "answer.StatusCode >= 400", "TestEntriesOutlastTheConsumerAMoveAndACrash"},
		{"a redirect takes no entry", ", CheckRedirect: stayPut", "", "TestEntriesOutlastTheConsumerAMoveAndACrash"},
		{"a cell that has failed has a line of its own", "b.failed.join(w)", "b.fresh.join(w)", "TestAnEntryThatIsRefusedHoldsUpOnlyItsCell"},
		{"cells that the consumer keeps refusing hold up no repeat", "b.refused.join(w)", "b.failed.join(w)", "TestARepeatDoesNotWaitForCellsThatTheConsumerKeepsRefusing"},
		{"cells do not share a POST that hangs again", "err != nil &&", "false &&", hang},
		{"a repeat that hangs holds up no other", "(slowPost,", "(time.Hour,", hang},
		{"a consumer that may be swamped gets one repeat at a time", "len(l.stalled) >= swampedAt", "false", "TestAConsumerThatWorksOnOnePostAtATimeCatchesUp"},
		{"only a repeat of cells that have hung is overlapped", "p.of.share != 0", "true", "TestAConsumerThatWorksOnOnePostAtATimeCatchesUp"},
		{"cells go apart only while that costs little time", "l.pace.leastShare()", "1", "TestASlowConsumerCatchesUpAfterAFailure"},
		{"a cell that is slow to read holds up no other", "(gatherTime,", "(time.Hour,", "TestACellThatIsSlowToReadHoldsUpOnlyItself"},
		{"a preview keeps no entry", "c.Confined", "false", "TestAPreviewRefusesNoEntry"},
		{"without a consumer, all of a cell's entries are dropped at once", `to == ""`, "false", "TestAFleetWithoutAConsumerKeepsUpWithABusyCell"},
		{"only the entries that were taken are removed", "positionIn(row).After(upTo)", "false", "TestAnEntryThatIsRefusedHoldsUpOnlyItsCell"},
		{"a cell's waiting entries are bounded", "waiting >= room(c.Limits)", "waiting < 0", "TestAFullOutboxRefusesEntriesAndTellsOfAnyGap"},
		{"an epoch is later than one that its cell has forgotten", "now.UnixMilli()", "1", replacements},
		{"a restored file's own entries are dropped", "`DELETE FROM _sluice_feed`", "`SELECT 1`", replacements},
		{"only a purge drops the entries that wait", `next.Purge == ""`, `next.Purge != ""`, replacements},
		{"a deleted cell stays until its entries are taken", `end.Kind != "" ||`, "", "TestADeletedCellOutlastsALongOutageOfTheConsumer"},
		{"a cell that is made again keeps the feed's timer", "c.DB.MayHave(feeddb.Tables)", "false", "TestADeletionIsToldThoughItsCellIsMadeAgainAndMoves"},
		{"entries are dropped only on a later word of the leader's", "orders == 2", "orders == 1", "TestEntriesAreDroppedOnlyOnceTheLeaderHasSaidThatThereIsNoConsumer"},
	})
}
