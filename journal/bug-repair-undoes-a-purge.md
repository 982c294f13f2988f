# A repair undid a purge or a deletion, and gave up more than it listed

**Found by** a tester of `fleet repair` (a model), by reading it. All but the clock's case were then shown in tests of a node.

## A purge that had yet to erase its cell

**How it showed.** The pack with the purge's deletion was lost, or its block was corrupt. The repair brought the cell back, from an earlier pack or from a backup. The purge then ended with a receipt, and had erased nothing.
If the cell had been made anew and was then corrupted, its new life was kept, and so was the old one's past.

**Cause.** A purge knows its cell by a mark in it, and takes a cell without one for a later life. The repair looked only at `last-purge/`, which was first written as the erasure began. A damaged range never gets that far.

**Fix.** A repair reads the intents. A cell whose purge has yet to erase it gets no backup's state. It keeps its last whole state only if that has the marks, and is otherwise deleted again. Either way it gets the marks back.

| how to tell that a purge has yet to erase | why not |
| --- | --- |
| Its intent is stored. | That lasts through the later steps, for days beside a damaged log. A new life would be deleted. |
| Compare the intent's time with the state's. | An intent has no time, and 0.5.0 must read it. |
| **`last-purge/` has no time.** | Chosen. The time of an earlier purge of the name would mislead, so filing a purge now takes that away, in the turn of the marked cell. That costs one read. |

**Left.** Where it cannot be told, the erasure wins, and the listing says so beforehand: a new life goes if it began between the removal of the mark and the leader's next order, or after a second purge whose first is unfinished.
A second purge of a name that a node of 0.5.0 has filed passes for done.

## A deleted cell

A corrupt block of a deleted cell's remnant brought back the cell's earlier state, or the backup's, though the index said that it was deleted. A deletion that any index shows now counts as the last whole state.

## History that was not listed

The listing read only the packs that had failed a read, and the merge then passed over every flaw. So a cell lost history without being named. The listing now reads all of the range's packs.

## A backup from a machine whose clock was ahead

A backup counted as newer than a cell, or than its purge, by the clock of the machine that made it. An hour's error gave up an hour of sound writes. A backup now has the cluster's time too. One of 0.5.0 still has only its own.

**Tests.** `TestAPurgeWhoseMarkIsLostStillErasesItsCell`, `TestARepairKeepsALifeThatBeganAfterAnUnfinishedPurge`, `TestARepairBringsBackNoCellThatIsKnownToBeDeleted` and `TestARepairListsDamageThatNobodyHasMet` failed without the fixes.
`TestABackupIsAsOfTheClustersTime` covers the last.
