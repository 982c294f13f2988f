package sim

// These safeguards matter only to large commits, large merges, imports and images.
func init() {
	const seeds, divided = "TestSeeds/Large", "TestARangeThatIsTooLargeForOneObjectIsMergedIntoSeveral"
	for _, m := range []struct {
		removal
		test string
	}{
		{removal{"an image that is saved", "max(shown.savedBy, c.savedBy)", "0"}, "TestSeeds/Bulky"},
		{removal{"packing a cell's commits before a large one", "if logged || ", "if logged && false || "}, seeds},
		{removal{"a large commit waits for its cell's earlier ones", "h.tenure, savedBy)", "h.tenure, 0*savedBy)"}, seeds},
		{removal{"a large commit that leaves other cells' commits in the log", "next.LogFrom)", "firstUnsaved)"}, seeds},
		{removal{"dropping the cached blocks that a large commit changes", "b.cache.dropChanged(c.cell, c.single.Patch)", "_ = b"}, "TestALargeCommitIsReadAtOnceThroughTheCache"},
		{removal{"naming a large commit's pack for the next revision", "h.record.Revision + 1", "h.record.Revision"}, "TestASweepThatBeganEarlierSparesALargeCommit"},
		{removal{"sparing the pack of a large commit that is under way", "l.Value.Packs = append(l.Value.Packs, u.packs...)", "_ = u"}, "TestAnErasureBesideALargeCommitSparesItsPack"},
		{removal{"erasing the pack of an abandoned commit", "err = e.passAbandoned(h)", "_ = h"}, "TestAnErasureTakesThePackOfALargeCommitThatFailed"},
		{removal{"no commit beside a large one of its cell", "h.uploads.has(c.name)", "false"}, "TestNoCommitPassesALargeOneOfItsCell"},
		{removal{"a past with the large commits that are under way", "h.awaitUploads(ctx, s.span)", "nil"}, "TestThePastWaitsForALargeCommitThatIsStampedInIt"},
		{removal{"a large commit makes the checkpoint that it has kept out", "h.checkpointDue ||", "false ||"}, "TestAStreamOfLargeCommitsDoesNotStarveCheckpoints"},
		{removal{"packing a deletion before the merge that it calls for", "pack.Shrunk(current.Value, h.liveBytes)", "false"}, "TestLargeCommitsAfterADeletionDoNotMergeTheSameBytesAgain"},
		{removal{"large commits wait for an overdue compaction", "if overdue {", "if overdue && false {"}, "TestAStreamOfLargeCommitsDoesNotStarveCompaction"},
		{removal{"dividing a merge that is too large for one object", "c.MergedBytes", "0"}, divided},
		{removal{"counting the packs of one merge as one", "i == 0 || ", "true || "}, divided},
		{removal{"the packs of one merge replace nothing of each other", "!p.MergedWith(l.Packs[0])", "i > 0 || p.Fresh"}, divided},
		{removal{"leaving half of the tails to small commits", "b.tailsHalfFull()", "false"}, "TestAFloodOfHeavyWritesLeavesRoomForSmallOnes"},
		{removal{"a checkpoint for stalled commits", "c.books.tailsHalfFull()", "false"}, "TestABurstThatFitsInMemoryOutlastsAPauseOfTheStore"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.test
	}
}
