# A9: A restore brought back a cell that its user had deleted since

**Found by** an independent tester (a model).

**How it showed.** A user deleted their cell after the rollback. The restore of the fleet made it again.

**Cause.** A deletion counted as one more later write.

**Fix.** A deletion is undone only if the bad release made it, or with `--include-deleted`. The plan lists such cells. The options are in
[origins.md](origins.md).

**Test.** `TestADeletionIsUndoneOnlyIfTheReleaseMadeIt` in `internal/protocol/undo`.
