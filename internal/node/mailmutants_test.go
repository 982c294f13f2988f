package node

import "testing"

func TestMailInARestoreFailsWithoutEachSafeguard(t *testing.T) {
	const held = "TestAHeldCellFiresNoTimerAndExchangesNoMailButServes"
	failWithout(t, []removal{
		{"a held cell takes no mail", "h.IsHeld(r.Cell)", "false", held},
		{"a held cell sends no mail", "c.mail.holds.IsHeld(call.Cell)", "false", held},
		{"a held cell fires no timer", "l.holds.IsHeld(c.Cell)", "false", held},
		{"a clock that is behind delays none of Sluice's own timers", "behindNow > clock.Tolerance", "false", "TestALettersNextTryIsNotLateAfterAMoveToAClockThatIsBehind"},
		{"a parcel from before a restore is refused", "r.WindowAge() >= now-*changed", "now < 0", "TestAParcelFromBeforeARestoreIsRefusedAfterIt"},
		{"a receipt from before a restore is void", "f.voided != voided", "false", "TestAReceiptFromBeforeARestoreTakesNoLetterOffTheQueue"},
		{"a letter arrives no earlier than it was sent", "StampNoEarlier(second)", "StampNoEarlier(0 * second)", "TestALetterArrivesNoEarlierThanItWasSentWhateverTheClocks"},
		{"a purged cell's letters go to no later cell of its name", "p.deliveredWithoutTrace()", "nil", "TestAnUndoGivesAPurgedCellsLettersToNoLaterCellOfItsName"},
		{"a letter that waited for a purged cell is not brought back", "d.Owed.Intersect(outdated)", "nil", "TestALetterWithoutAReceiptGoesToNoLaterCellOfAPurgedName"},
		{"a letter that a deleted cell may have had does not come again", "p.mayHaveHadEarlier(sent)", "nil", "TestDamageToADeletedRecipientsHistoryBringsNoLetterTwice"},
		{"a purge that has ended erases nothing more", "over || err != nil", "over && err != nil", "TestALateOrderOfAPurgeThatHasEndedSparesTheNextCellOfTheName"},
		{"a delivered letter outlasts its second", "Stamped()+1", "Stamped()", "TestARestoredRecipientGetsItsLettersAgainFromTheSendersHistoryBeforeNewerOnes"},
		{"a late notice changes nothing", "notice.Version > old.notice.Version", "true", "TestALateOrderOfARestoreIsRefused"},
		{"a restore's orders need its notice", "!r.heard.Load().notice.Restoring(id)", "r.IsOver(int64(id))", "TestALateOrderOfARestoreIsRefused"},
		{"a range is held whole until its part of the plan is known", "planned || !narrowed", "planned && narrowed", "TestAHoldCoversEveryCellUntilThePlanIsKnown"},
	})
}
