package erasure

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// Without -mutants, this checks only that each edit still applies and compiles.
func TestAPurgeEndsTooSoonWithoutEachSafeguard(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, old, new, test string }{
		{"a purge waits for a damaged log that has its cell", "p.logs[n.Name].Cells[hash]", "hash == 0", "TestANodeThatCannotBeRecoveredHoldsUpOnlyThePurgesOfCellsThatItHas"},
		{"reading a damaged log again while a lane is awaited", "> 0", "< 0", "TestAPurgePassesALaneThatDiesAfterADamagedLogWasRead"},
		{"deleting the files of every node whose log was read", "read ||", "read && false ||", "TestAPurgeDeletesTheFilesOfANodeWhoseDamageIsNoLongerKnown"},
		{"another scrub once a damaged node's host is known", "p.erased != 0", "false", "TestAPurgeDeletesTheFilesOfANodeWhoseHostListsItLate"},
		{"saving the nodes whose files a host that is away may have", "len(o.Away) > 0", "false", "TestAReturnedHostDeletesTheFilesOfANodeThatOnlyTheLastLeaderKnewToBeDamaged"},
		{"saving only the wait that follows a name's erasure and every flush", "!one.lingers", "true", "TestAPurgeEndsAlthoughNoLeaderLastsAsLongAsIt"},
		{"waiting again for a node that the last leader did not know", "!p.flushedEarlier[node]", "p.flushedEarlier == nil", "TestANewLeaderWaitsAgainForANodeThatTheLastDidNotKnow"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: ".", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
