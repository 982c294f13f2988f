# A repair dropped a moved cell, froze it, or let two places write

**Found by** a tester of the operator's tools (a model).

**How it showed.** A cell that had come back lost the backup that the repair said it had used. One that had arrived was frozen again. An old place whose fence was damaged took writes beside the new one. A backup made between Leave and Clear served in a new fleet.

**Cause.** The repair paired any data with the fence of the last whole state, and a backup shed the fence of a frozen cell.

**Fix.** A repair takes the fence from [the sign](a-moves-sign.md), which has the costs and what is left. A backup keeps the fence of a cell that is Left or Arriving, with its data. A fleet takes that fence only if none of its own moves has replaced the cell.

**Tests.** `TestARepairTakesTheBackupOfACellThatHasComeBack`, `TestARepairKeepsAFenceThatWasOnlyInTheLostBytes`, `TestABackupOfACellThatHasLeftServesInNoOtherFleet` and `TestOnlyAMovesOwnStepChangesWhereACellLives`.
