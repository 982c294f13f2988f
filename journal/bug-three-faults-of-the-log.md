# B18: A sound log looked damaged, a swap had no condition, and a relay took two contents

**Found by** an independent tester who read the code (a model).

**How it showed.** Each was shown by a test.

**Cause.** A batch that passed an unsaved one dropped its lane's name. A record that was read without an ETag was swapped unconditionally. A relay did
not compare a repeated batch.

**Fix.** The name is kept. Such a record is not swapped, and such a store fails the probe. A node that sends two contents is closed in the lane. The
options are in [lost-log-ends.md](lost-log-ends.md).

**Cost and limits.** A store that gives no ETag on a read is refused.

**Tests.** `TestABatchThatPassedALateOneIsNeverTakenForDamage` in `internal/engine/nodelog`, `TestNoSwapIsUnconditional` in `internal/base/record`,
`TestARelayAcknowledgesOneContentForEachBatch` in `internal/relay`.
