# A purge dropped other cells' samples at a handoff

An independent tester of the gate's fixes (a model) had users close accounts during a rollout. The next release's changed route had no sample, and passed.

For a minute after any purge, a node refused all samples that came with cells, lest one be of the purged cell. It now keeps the purged cells' hashes, and refuses only their samples.

`TestSamplesGoToACellsNextHolderUnlessThatHasJustPurgedIt` shows it.
