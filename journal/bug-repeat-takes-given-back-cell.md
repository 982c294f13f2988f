# The repeat of a finished restore took a cell that had been given back

**Found by** two independent testers of the fixes to restores (models), one after the other. It was never released.

**How it showed.** An operator gave one cell its writes back after a fleet's restore, and a script then ran that restore again. It exited 0, and the cell lost its good writes.

**Cause.** A repeat asks each cell whether it still has writes to undo, and that cell had. The first mend spared only cells of an undo of the finished restore itself. It missed an undo of an earlier part, and `cell restore --at`.

**Fix.** A repeat leaves every cell that a restore with another aim has taken since the first part. Restores from before that do not count, since the first run has decided about their cells. `--again` takes them all.

**Tests.** `TestARepeatLeavesACellThatWasGivenBack`, `TestARepeatLeavesWhatOtherRestoresHaveTakenSinceItsFirstPart`.

**What the fix broke.** A third tester restored while the bad release still served, rolled back, and restored again. The second run passed for a repeat, and left bad writes in cells that another restore had
touched. A run from before the release was replaced no longer counts as the whole (`TestARestoreAfterTheRollbackIsNoRepeatOfOneBeforeIt`).

**Open (N6).** A fleet remembers only 500 restores of single cells, so the repeat takes the cells of those that it has forgotten.
