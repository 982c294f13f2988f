# L7: A restore's undo missed the writes that were made while it ran

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Clients wrote during a restore, which took those writes away. Its printed undo brought back none of 85. For one large cell, the time in the JSON's `undo` missed 8 of 66.

**Cause.** The undo was a restore to the time at which the first began, but each cell is overwritten later than that.

**Fix.** The printed undo is `--undo ID`, which goes back to [just before that restore's commit](restore-plans.md) in each cell.

Scripts also use the `undo` time of `cell restore`, and history has only whole seconds. So the restore of one cell keeps the cell's turn until the second of its last commit
is over. Its commit is then the first of a second, and `undo` is that second, as the cell's history shows it.

**Options.**

- Stamping the commit with the next second needs no wait. But later writes would be stamped ahead too, and `--at` would leave out some that were acknowledged before its time.
- A fraction in `undo` could stand for the restore's id. It would look like a time, and be none.

**Cost.** `cell restore` holds up a busy cell's requests for up to a second longer. A fleet's restore does not wait.

**Tests.** `TestTheUndoTimeOfABusyCellsRestoreHasEveryWriteThatItTook` in `test/e2e`, and `TestARestoreIsUndoneByAnother` in `internal/node/restore`.
