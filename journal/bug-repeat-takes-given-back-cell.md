# N6: The repeat of a restore took a cell that had been given back

**Found by** four independent tests of the fixes to restores (by models), one after the other, and then by a model test. It was never released.

**How it showed.** An operator gave one cell its writes back after a fleet's restore, and a script then ran that restore again. It exited 0, and the cell lost its good writes.

**Cause.** A repeat asks each cell whether it still has writes to undo, and that cell had.

**What was tried first.** Each mend named the restores whose cells a repeat must leave, and each list lacked some or had too many.

| the list | what was wrong |
| --- | --- |
| undos of the finished restore | It missed an undo of an earlier part, and `cell restore --at`. |
| all with another aim since the first part | A run after the rollback passed for a repeat of one before it, and left bad writes. |
| the same, unless the release was replaced after the first run began | It forgot all but 500 (N6), and went by IDs, though restores can run out of that order. After a cancel, or a deploy, it was empty. A cell's restore during the rollback still hid later bad writes. |

**Fix.** The rule no longer asks about other restores. A *run* is a restore of the same writes and the same cells, which no undo has wholly reversed.

1. After a finished run no cell is taken (`Question.Repeat`), and no restore is begun. The exception is a run that had an `until`, if its releases have been replaced since.
2. Otherwise, what an earlier run went back over is not undone again (`undo/repeat.go`). A cell is taken again only for a write of the releases that no run has undone or finished after.
3. A forgotten restore of one cell is recognised in that cell's history, by the state that it went to.

Restores with `--cells-from` are now forgotten before those of the whole fleet. Which of two restores came later, for the letters that one left `extra`, now goes by when they began to take cells.

The model showed one more fault. With `--include-deleted`, a cell that was harmed, imported and deleted came back as it was before the harm, without the import. Writes from before an import now never count.

**Options.** In a run after the rollback, leaving every cell whose bad writes are stamped before the first run's `until` is simpler. But a node whose clock lags would then keep bad writes.

**Cost.** A cell that a cancelled run had reached, and that was given back, needs `--again`. So does a `cell restore` to a state to which a forgotten restore had taken that cell.

**The limit.** A fleet remembers 500 restores. One of many cells is forgotten after 500 later ones of many cells, and the same command is then a new restore. History cannot stand in for it, since a cell that it spared has no trace of it.

**Tests.** `TestRepeatsKeepToTheirRule` in `internal/controller/restore` plays random deploys, rollbacks, writes, imports, deletions, restores, cancels, undos and repeats against a witness that knows only the cells' content.
The earlier code fails it, and this passed 40,000 (`-stories`). It has no mail and no migrations. `TestARepeatLeavesACellThatWasGivenBack` and `TestALaterRunTakesWhatTheReleaseHasWrittenSinceAnEarlierOne` are in `internal/protocol/undo`.
