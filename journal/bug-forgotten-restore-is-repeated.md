# U7: After a rollback to fa2ef7c, a repeat or an undo could miss an earlier restore

**Found by** a review of the new restores, by reading.

**How it showed.** A cell that a second restore took within a minute was not recognised. And under a leader of fa2ef7c, a restore stood still with its holds in place.

**Cause.** That program drops origins, and only the cell's last record of a restore was read. That controller knows no plans.

**Fix.** The record is read after each step that may hide the restore. No restore begins while such a controller is listed, so only one that is started in mid-restore can stall it, which costs time alone. [That entry](restore-plans.md) has the options and the cost.

**Open, and no fix is possible.** Both are faults of programs that are released.

- N11: an app of fa2ef7c stores a second's commits as one step, without their makers. A request that only records its answer, beside an operator's write, leaves what the request would have left by making that write itself,
  beside an operator's statement that changed less. The statement's receipt counts its rows, but has only a digest of its text, so nothing says which of them changed which column of one row. A restore must take the second cell, so it takes the first, and marks it `origin-unknown`. [Origins](origins.md#commits-without-an-origin) has what can be told.
- N12: a controller of fa2ef7c cannot read a plan. Nodes cannot go on without it, since settling mail needs all of them, and [ending their holds lost letters](restore-plans.md#upgrades). Keeping it from leading would
  leave the cluster with no leader. The restore goes on under the next controller of this version.
  If one stands by, it could depose the old leader. That was not built: a standby takes over only from a leader that has stopped giving orders, and stopping the old one does the same.

**Test.** `TestARestoreWhoseRecordAnOlderProgramDroppedIsNeitherRepeatedNorUndone` in `internal/node/restore`, and `TestRestoresDuringAnUpgrade` in `test/e2e`.
