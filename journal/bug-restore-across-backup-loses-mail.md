# After a backup had been restored, a restore from history lost letters and listed none

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup is made, alice pays bob by mail, and `backup restore --replace` takes the payment from both. Alice's cell is then restored to after the payment. She was debited, bob never got the letter,
and none was listed. If bob went forward instead, his letter was not listed as `extra`.

**Cause.** History had one origin for an import and for a backup's file. An import ends a life, and the next life has had all that it had. A backup takes those arrivals back, as a restore does.

**Fix.** The commit of a backup's file carries the backup's age, and settling takes it for a restore. The age says which deletions led to the backup's state: those before it began. So a letter is also
delivered again if its recipient was deleted after the backup, which is the usual reason to restore one.

**Options.** One bit would do for a cell that was never deleted. With it, a deleted recipient either misses such letters, or gets those again that it had before the backup.

**Cost.** No new format: the age is in bits of the tag that an operator's commit did not use. The command sends one more parameter. With an earlier command or controller, deletions since the backup still count as having led to it.

**A fault of this fix (N14), still open.** A tester of it (a model) deleted a sender and used it again just as a backup began. The age is that of the backup's start, but the cell was copied later, so its deletion counts as undone, and its
letter is not listed when a restore drops it. The mend needs the time of each cell's copy, and was not attempted. The fix was kept, since the old fault lost letters after every such restore.

**Tests.** `TestRestoresAcrossThatOfABackupLoseNoLetter` and `TestABackupTakesBackTheDeletionsThatCameAfterIt` in `internal/protocol/letters`, and `TestARestoreGoesBackOverThatOfABackupAsOverAnother` in `internal/node/settle`.
