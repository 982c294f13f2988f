package node

import "testing"

func TestAMoveBetweenFleetsFailsWithoutEachSafeguard(t *testing.T) {
	const behind = "TestWhatStaysBehindIsPurgedAndRefusesForGood"
	failWithout(t, []removal{
		{"the app does not run in a fenced cell", "err != nil", "err != nil && false", behind},
		{"a frozen cell takes no commit", "c.IsFrozen() || c.Overwrites", "false", "TestNoOperatorOverwritesAFence"},
		{"a fence never expires", "c.DB.BeganFenced()", "false", behind},
		{"a step is in the sign before its commit", "sign.Value.Announcing(effect, last)", "sign.Value.Announcing(effect, last).Settled(sign.Value.Fence)", behind},
		{"a retry is not told to go elsewhere", "q.Retried", "false", behind},
	})
}

func TestARepairLosesLettersWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a cell that awaits its repair takes no mail", "h.Repairs.holds(r.Cell)", "false", "TestACellThatIsOnlyPartlyDamagedTakesNoLetterBeforeItsRepair"},
		{"a repaired cell queues its lost letters again", "j.senders()", "nil", "TestASenderThatIsDamagedTooDeliversItsLettersAgain"},
		{"a repaired cell sends its lost letters first", "c.mail.holds.Repairs.IsSilent(call.Cell)", "false", "TestASenderThatIsDamagedTooSendsNoLaterLetterFirst"},
		{"a repair needs its hold on mail to have lasted", `token != ""`, "false", "TestLettersThatOnlyALostStateHadComeAgainOnceAndInOrder"},
		{"a purged cell's letters do not come again", "max(since, purged)", "max(since, 0*purged)", "TestARangeThatHasLostEverythingGetsAllItsLettersAgainButAPurgedCells"},
	})
}
