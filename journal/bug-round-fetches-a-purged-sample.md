# A comparison could bring a purged cell's sample back

**Found by** an independent tester (a model), who read the source and then showed it by a test.

**How it showed.** A cell was purged during a comparison, and the store was slow to delete its stored samples. A node that had forgotten the cell fetched one again. If that differed, `rollout diff` showed it after the purge.

**Cause.** A round that a purge has stopped begins again on the same order, which lists the samples with their keys.

**Fix.** A round knows its node's purges of the last minute, and drops a fetched sample that is older than one and has something of its cells.

**Test.** `TestARoundRunsNoStoredSampleOfACellThatItsNodeHasPurged`.
