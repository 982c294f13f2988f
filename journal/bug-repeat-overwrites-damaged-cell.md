# A repeated import, or a resumed restore of a backup, overwrote a damaged cell

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A cell had had its file, and a write since. Its pack was corrupt while `fleet import --replace` or `backup restore --replace` ran again. The command exited 0, and the write was gone once the pack was back.

**Cause.** A cell knows which files it has had. A failed read of that was taken for "has not had it".

**Fix.** `Content.doubt` refuses a file that must take effect once, if damage hides whether it has. The first run of a backup's restore is known to be the first, and still replaces a damaged cell. So does `cell import --replace`.

**Tests:** `TestARepeatedImportLeavesADamagedCell` and `TestOnlyTheFirstRunOfALoadReplacesADamagedCell`. Both failed before.

**Cost.** Nothing tells the first run of `fleet import` from a later one, so it no longer mends damaged cells: they are named, and take `cell import --replace` or a deletion. A resumed restore stops at a damaged cell that its first run had not reached.
A cell that is replaced while it is damaged still loses its record of earlier files.

**Later.** [One rule for damage](damage-and-repair.md) marks a cell that has lost its record of files, and `fleet import` then leaves it alone.
