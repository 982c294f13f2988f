# After a backup had been restored, a restore from history lost letters and listed none

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup is made, alice pays bob by mail, and `backup restore --replace` takes the payment from both. Alice's cell is then restored to after the payment. She was debited, bob never got the letter,
and none was listed. If bob went forward instead, his letter was not listed as `extra`.

**Cause.** History had one origin for an import and for a backup's file. An import ends a life, and the next life has had all that it had. A backup takes those arrivals back, as a restore does.

**Fix.** The commit of a backup's file carries the backup's age, and settling takes it for a restore. The age says which deletions led to the backup's state: those before it began. So a letter is also
delivered again if its recipient was deleted after the backup, which is the usual reason to restore one.

**Options.** One bit would do for a cell that was never deleted. With it, a deleted recipient either misses such letters, or gets those again that it had before the backup.

**Cost.** No new format: the age is in bits of the tag that an operator's commit did not use. The command sends one more parameter. With an earlier command or controller, deletions since the backup still count as having led to it.

**Tests.** `TestRestoresAcrossThatOfABackupLoseNoLetter` and `TestABackupTakesBackTheDeletionsThatCameAfterIt` in `internal/protocol/letters`, and `TestARestoreGoesBackOverThatOfABackupAsOverAnother` in `internal/node/settle`.
