# L15: A damaged cell was restored twice

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cell was restored and written, and its pack was damaged as its node died. The next holder restored it again, and the write was lost.

**Cause.** Only a row in the cell said that it had had the restore, and an error in reading that was taken for its absence.

**Fix.** The cell's history shows the restore's commit, and is asked first. A history that cannot be read fails the cell. [That entry](origins.md) has the options and the cost.

**Test.** `TestACellThatIsDamagedAfterItsRestoreIsNotRestoredAgain`, in `internal/node/restore`.
