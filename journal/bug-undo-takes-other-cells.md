# A3: A restore's undo took cells that the restore had not

**Found by** an independent tester (a model).

**How it showed.** One cell was restored, and 200 others were written to. The printed undo took their writes away.

**Cause.** The undo was a restore of the whole fleet to the time of the first.

**Fix.** A restore has an id, which its commits carry. `--undo ID` takes only those cells, to the state before that commit. The options are in
[restore-plans.md](restore-plans.md).

**Test.** `TestThePrintedUndoTakesOnlyTheRestoresCells` in `test/e2e`.
