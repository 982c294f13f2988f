# A restore deleted an arrived cell, and calling a move off purged a namesake

**Found by** a tester of the operator's tools (a model).

**How it showed.** After an import or a backup's restore, a restore to before the arrival deleted the cell. Apart from that, `--cancel` erased the history of a deleted cell of the same name.

**Cause.** An overwrite did not inherit the arrival. Discard is a purge of the name, with all of its past.

**Fix.** Every overwrite inherits the arrival, and a repair that has lost that commit stands for it. A name that has history is refused until it is purged. Erasing only from the copy on would need a second kind of erasure in packs and volumes, and the cell's later Clear would purge the namesake all the same.

**Tests.** `TestNoRestoreUndoesAnArrivalOnceTheCellHasBeenOverwritten` and `TestAMoveIsRefusedUntilADeletedNamesakeIsPurged`.
