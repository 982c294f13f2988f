# A repeated restore overwrote an import that its first run had left alone

**Found by** an independent tester of the operator's tools (a model), by reading. A test of the decision confirmed it.

**How it would show.** An operator imports a file over a cell that a restore with `--at` or `--undo` has planned and not yet reached. The restore leaves the cell. Its repeat, which must change nothing, takes it.

**Cause.** A repeat knows what it has done from each cell's history, and this cell had no commit of the restore.

**Fix.** An import from after the first run began keeps its cell, which is listed as `imported`. `--again` takes it.

**Options.** Reading the first run's saved plan would say that the cell was planned, but not whether a cancel or the import kept it from being taken.

**Cost.** A cancelled restore that is run again also leaves a cell that was imported in between. An undo does not save when its planning began, so an import in just that moment is still taken by its repeat.

**Tests.** `TestGoingBackToATime` and `TestUndoingARestore` in `internal/protocol/undo`, and `TestARepeatedUndoReachesNoFurtherThanItsFirstRun` in `internal/protocol/fleet`.
