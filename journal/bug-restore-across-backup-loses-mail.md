# After a backup had been restored, a restore from history lost letters and listed none

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup is made, alice pays bob by mail, and `backup restore --replace` takes the payment from both. Alice's cell is then restored to after the payment. She was debited, bob never got the letter,
and none was listed. If bob went forward instead, his letter was not listed as `extra`.

**Cause.** History had one origin for an import and for a backup's file. An import ends a life, and the next life has had all that it had. A backup takes those arrivals back, as a restore does.

**Fix.** The commit of a backup's file carries the backup's age, and settling takes it for a restore. The age says which deletions led to the backup's state: those before it began. So a letter is also
delivered again if its recipient was deleted after the backup, which is the usual reason to restore one.

**Options.** One bit would do for a cell that was never deleted. With it, a deleted recipient either misses such letters, or gets those again that it had before the backup.

**Cost.** No new format: the age is in bits of the tag that an operator's commit did not use. The command sends one more parameter. With an earlier command or controller, deletions since the backup still count as having led to it.

**A fault of this fix (N14).** A tester of it (a model) deleted a sender and used it again just as a backup began. The age is that of the backup's start, but the cell was copied later, so its deletion counted as undone, and its
letter was not listed when a restore dropped it. A recipient that was deleted in that gap could get a letter twice, and the command's clock could shift the gap either way.

A backup now has the number of each cell's last commit. Put back into the same fleet, the file's commit has that number in a preface, as a restore's has its count. The age only picks among states that have had one number.

| option | verdict |
| --- | --- |
| The second of each cell's copy | The tester's deletion was in that very second. Every index would also change with every backup. |
| Take a deletion in doubt to have led to the backup | That lists a sender's letters, but withholds a recipient's. |
| Read the cell's history as its file is put back | A read for each cell, and the restore would depend on a history that may be damaged. |

It costs a number in each entry of an index, and one empty commit for each cell that goes back into its own fleet. A backup that was made without the numbers still goes by its start.

**Tests.** `TestRestoresAcrossThatOfABackupLoseNoLetter`, `TestABackupTakesBackTheDeletionsThatCameAfterIt`, `TestABackupKeepsTheDeletionsThatCameBeforeACellsCopy` and `TestABackupsDeletionsDoNotGoByItsCommandsClock` in `internal/protocol/letters`,
and `TestARestoreGoesBackOverThatOfABackupAsOverAnother` and `TestALetterIsMissingOnlyIfItsSenderWasDeletedBeforeItsCopy` in `internal/node/settle`.
