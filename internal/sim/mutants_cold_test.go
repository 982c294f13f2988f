package sim

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardOfColdDataIsMissed(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct {
		removal
		pkg, test string
	}{
		{removal{"a slice's checksum that depends on its block", "ofBlock+uint32(place)", "0"}, "engine/pack", "TestOnlyTheRightSlicePassesForIt"},
		{removal{"history of all the slices that a step cuts off", "step.Keep < size", "step.Keep < size && false"}, "engine/history", "TestACutKeepsThePastOfSlicesThatNoCommitWrote"},
		{removal{"a purge that overtakes a read from the store", "s.ticket++", ""}, "engine/shelf", "TestNoReadFromBeforeAPurgeBringsItsPackBack"},
		{removal{"a purge that overtakes the making of a file", "if unwanted {", "if unwanted && false {"}, "engine/shelf", "TestNoReadFromBeforeAPurgeBringsItsPackBack"},
		{removal{"no holes in a file that is only borrowed", "c.standing == borrowed || ", ""}, "engine/shelf", "TestALinkFollowsWhatTheOtherNodeDoesAndTakesNothingFromIt"},
		{removal{"a second chance for pages in use", "c.spared", "sparse.Pages{}"}, "engine/shelf", "TestPagesInUseAndTheIndexOutlastAScan"},
		{removal{"a range that stays partial on a node with room", " || h.stock.partial && !isWhole", ""}, "sim", "TestAMoveTakesTheWorkingSetAndReadsNothingFromTheStore"},
		{removal{"a merge that keeps cold slices off the disk", "c.library.onDisk(m.layers)", "keepAll"}, "sim", "TestAWorkingSetOutlastsTheMergeOfItsPacks"},
		{removal{"a disk that keeps what is read from memory", "w.shelf.Use(p.Pack, spanOf(part))", "_ = part"}, "sim", "TestWhatIsReadFromMemoryStaysOnTheDisk"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../" + m.pkg, Test: m.test})
	}
	mutant.MustFail(t, cases)
}
