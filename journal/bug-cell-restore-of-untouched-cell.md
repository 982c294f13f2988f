# A5: `cell restore --before-release` took back a cell that the release never wrote to

**Found by** an independent tester (a model).

**How it showed.** The cell was taken back, or deleted, with no question.

**Cause.** For one cell, the release only named a time.

**Fix.** A cell's restore is the same job as a fleet's, under the same rules, and has `--dry-run`. The options are in
[restore-plans.md](restore-plans.md).

**Cost and limits.** A cell's restore takes five swaps of the fleet's record, and three rounds to every node.

**Tests.** `TestOnlyTheReleasesChangesAreUndone` in `internal/protocol/undo`, `TestARestoreUndoesOnlyWhatTheReleaseWrote` in `test/e2e`.
