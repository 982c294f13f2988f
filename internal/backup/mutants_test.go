package backup

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// Without -mutants, this checks only that each edit still applies and compiles.
func TestACutFailsWithoutEachSafeguard(t *testing.T) {
	const twoLetters = "TestTwoLettersAtAnyMomentsLeaveACut"
	const besideARestore = "TestABackupHasAllOfARestoreOrNoneOfIt"
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, old, new, test string }{
		{"no letter arrives while a backup looks for outdated copies", "second.receivedSince(first)", "first == nil", twoLetters},
		{"no letter arrives while a backup reads cells again", "c.latest.receivedSince(second)", "false", twoLetters},
		{"no letter that a deleted cell has had waits in a backup", "c.latest.wouldRepeat(second)", "false", "TestALetterThatADeletedCellHasHadDoesNotWaitInABackup"},
		{"a backup reads again a sender that has forgotten its letters", "letters != c.forgetful[sender]", "letters == 0", "TestABackupHasNoOlderCopyOfASenderWhoseNameIsUsedAgain"},
		{"a backup reads every cell again after a restore of many", "copied.Many != before.Many", "false", besideARestore},
		{"no restore overlaps a backup's cut", "after == before", "after.Many >= 0", besideARestore},
		{"a backup waits for a restore", `mark.UnderWay == ""`, "true", besideARestore},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: ".", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
