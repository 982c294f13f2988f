# D7: A range of over 5 GiB stopped all compaction on its node

**Found by** an independent tester who read the code (a model).

**How it showed.** With the limit scaled down, a small range beside it had 60 packs after ten minutes, and the log said nothing.

**Cause.** The refused upload was tried for ever, and kept the turn that a split needs.

**Fix.** A merge writes one pack for each 4 GiB, and gives up at a refusal. No such range was tried on real processes. The options are in
[refused-merges.md](refused-merges.md).

**Tests.** `TestARangeThatIsTooLargeToMergeDoesNotStopOtherRangesCompactions` in `internal/sim`,
`TestARangeThatIsTooLargeForOneObjectIsMergedIntoSeveral` in `internal/sim`.
