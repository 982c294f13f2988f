package sim

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardOfColdDataIsMissed(t *testing.T) {
	const spanning, beside = "TestACellThatIsTooLargeForOneObjectSpansPacks", "TestWritesAndSweepsGoOnBesideALongCompaction"
	const filled = "TestALargerDiskIsFilledWhileTheFleetIsAtRest"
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
		{removal{"a second chance for pages in use", "c.spared[0]", "sparse.Pages{}"}, "engine/shelf", "TestPagesInUseAndTheIndexOutlastAScan"},
		{removal{"a range that stays partial on a node with room", " || h.stock.partial && !isWhole", ""}, "sim", "TestAMoveTakesTheWorkingSetAndReadsNothingFromTheStore"},
		{removal{"filling a disk that has come to have room", "rest != nil &&", "false &&"}, "sim", filled},
		{removal{"filling a disk that gives way to a step", "c.endRest()", ""}, "sim", filled},
		{removal{"a merge that keeps cold slices off the disk", "c.library.onDisk(m.layers)", "keepAll"}, "sim", "TestAWorkingSetOutlastsTheMergeOfItsPacks"},
		{removal{"a disk that keeps what is read from memory", "w.shelf.Use(p.Pack, spanOf(part))", "_ = part"}, "sim", "TestWhatIsReadFromMemoryStaysOnTheDisk"},
		{removal{"leaving cold packs alone while a merge would gain nothing", "h.stock.partial", "false"}, "sim", "TestNewCellsDoNotMakeColdOnesBeMergedAgain"},
		{removal{"a sequel that cuts nothing", "e.IsSequel()", "false"}, "sim", spanning},
		{removal{"dividing a cell that is too large for one object", "open.Bytes > 0", "false"}, "sim", spanning},
		{removal{"dividing a commit that is too large for one object", "c.books.MergedBytes", "0"}, "sim", spanning},
		{removal{"one step for a commit in several packs", "p.IsSequel()", "false"}, "sim", spanning},
		{removal{"keeping the packs that were added during a compaction", ", h.layers[len(job.layers):]", ""}, "sim", beside},
		{removal{"sparing what a compaction that is under way has saved", "h.compaction != nil", "false"}, "sim", beside},
		{removal{"an overdue compaction that takes the turn", "c.backlog(h) < 1 && ", ""}, "sim", "TestARangeWhoseCompactionHangsStopsOnlyItsOwnWrites"},
		{removal{"a compaction that has ended before an erasure begins", "running != nil", "running != nil && false"}, "engine/owner", "TestTheTurnIsTakenOnlyOnceACompactionHasEnded"},
		{removal{"history of what a commit in several packs cuts off", "p.Keep = d[0].Keep", ""}, "sim", spanning},
		{removal{"only growth passes a node that is restoring", " == 1", " >= 1"}, "sim", "TestOneNodesRefillHoldsARolloutButNotGrowth"},
		{removal{"trials that fetch a cell once", "ctx.Value(forTrial{}) != nil", "false"}, "sim", "TestTrialsOfOneCellOnAnotherNodeFetchItOnce"},
		{removal{"no look ahead that turns a hit of the disk into a miss", "l.disk.hasSlices(pieces, from, to)", "false"}, "sim", "TestWhatIsReadFromMemoryStaysOnTheDisk"},
		{removal{"trimming as often as a lane's bytes need", "c.journal.CrowdsLanes()", "false"}, "sim", "TestANodeThatWritesMegabytesASecondStaysInItsLane"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../" + m.pkg, Test: m.test})
	}
	mutant.MustFail(t, cases)
}
