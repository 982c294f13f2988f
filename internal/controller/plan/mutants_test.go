package plan

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardIsMissed(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, with, without, test string }{
		{"a release is a standard while a node of it serves", "!d.Holders.Any(serves)", "serves != nil", "TestAReleaseThatCrashesIsAStandardWhileItsNodesServe"},
		{"a host's fault is not its release's", "untried.all == 0", "true", "TestAReleaseThatOneHostRefusesIsTriedOnAnother"},
		{"a release that fails to start is tried on other hosts", "p.untried(need), ", "", "TestAReleaseThatOneHostRefusesIsTriedOnAnother"},
		{"spreading only to a host with room for the cells", "objectionOf(f, h, need)", "objectionOf(f, h, Need{})", "TestBalancingOnlyImproves"},
		{"no step takes cells out of reach", "f.MayLoseUsers(from, to)", "false", "TestBalancingOnlyImproves"},
		{"cells leave a host that gateways cannot reach", "d.longUnreached(n)", "false", "TestCellsLeaveAHostThatGatewaysCannotReach"},
		{"no grace for tasks that their cells have given up", " || n.TasksLost", "", "TestASilentNodesTasksGetTheirGrace"},
		{"a copy is not thrown away for a host that is not to be emptied", "!need.Urgent", "false", "TestACopyGoesOnAtAHostThatIsNotToBeEmptied"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: ".", Test: m.test})
	}
	cases = append(cases, mutant.Case{
		Removal: mutant.Removal{Safeguard: "copying cells does not make a host slow", Old: "r.copies()", New: "false"},
		Package: "../slowhost", Test: "TestCopyingExcusesAHostOnlyWhileItLasts",
	})
	cases = append(cases, mutant.Case{
		Removal: mutant.Removal{Safeguard: "a node that is restoring is not given up for a pack that waits its turn", Old: "restored >", New: "0*restored >"},
		Package: "../observe", Test: "TestAnUnreadPackCountsAgainstANodeOnlyWhileNothingElseExplainsIt",
	})
	mutant.MustFail(t, cases)
}
