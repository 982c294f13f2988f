# A14: One stuck purge held up others, and named no cause

**Found by** an independent tester who read the code (a model).

**How it showed.** Two cells were purged together, and one's node could not be recovered. The other's bytes stayed.

**Cause.** Purges went through their steps together, and any error began all of them again.

**Fix.** Each purge keeps the times of its own steps, and the status says what it waits for. The options are in [purge-job.md](purge-job.md).

**Cost and limits.** A cell at rest takes a second flush. An object that cannot be decoded, and may have the cell, still keeps its purge waiting.

**Tests.** `TestAStrandedCellDoesNotKeepAnothersBytesInTheLogs` in `test/faults`, `TestAPurgeNamesTheNodeHostOrLaneThatItWaitsFor` in
`internal/controller/erasure`.
