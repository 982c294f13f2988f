# A repeated restore overwrote an import that its first run had left alone

**Found by** an independent tester of the operator's tools (a model), by reading. A test of the decision confirmed it.

**How it would show.** An operator imports a file over a cell that a restore with `--at` or `--undo` has planned and not yet reached. The restore leaves the cell. Its repeat, which must change nothing, takes it.

**Cause.** A repeat knows what it has done from each cell's history, and this cell had no commit of the restore.

**Fix.** An import from after the first run began keeps its cell, which is listed as `imported`. `--again` takes it.

**Options.** Reading the first run's saved plan would say that the cell was planned, but not whether a cancel or the import kept it from being taken.

**Cost.** A cancelled restore that is run again also leaves a cell that was imported in between.

**A corner that was left at first.** An undo's first run counted from when its plan was saved, so an import during its planning was still taken by the next run. A restore now saves when its planning began,
and the repeat of a finished one [takes nothing at all](bug-repeat-takes-given-back-cell.md).

**Tests.** `TestGoingBackToATime` and `TestUndoingARestore` in `internal/protocol/undo`, `TestAResumedUndoReachesNoFurtherThanItsFirstRun` in `internal/protocol/fleet`, and `TestRepeatsKeepToTheirRule` in `internal/controller/restore`.
