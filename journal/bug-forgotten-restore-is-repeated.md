# U7: After a rollback to fa2ef7c, a repeat or an undo could miss an earlier restore

**Found by** a review of the new restores, by reading.

**How it showed.** A cell that a second restore took within a minute was not recognised. And under a leader of fa2ef7c, a restore stood still with its holds in place.

**Cause.** That program drops origins, and only the cell's last record of a restore was read. That controller knows no plans.

**Fix.** The record is read after each step that may hide the restore. No restore begins while such a controller is listed, so only one that is started in mid-restore can stall it, which costs time alone. [That entry](restore-plans.md) has the options and the cost.

**Test.** `TestARestoreWhoseRecordAnOlderProgramDroppedIsNeitherRepeatedNorUndone` in `internal/node/restore`, and `TestRestoresDuringAnUpgrade` in `test/e2e`.
