# The rerun of an interrupted `backup restore` overwrote the cells that were in place

**Found by** an independent tester of the operator's tools (a model).

## It changed backups

**How it showed.** A restore with `--replace` was interrupted, a scheduled backup landed, and the same command ran again. It loaded the newer backup over the cells in place, and left a mixture of the two.

**Cause.** Only without `--replace` did the command go on with the interrupted backup.

**Fix.** It does so either way, and says so. `--backup` names another, and with `--replace` so does a source that lacks the interrupted one.

**Test.** `TestAnInterruptedRestoreKeepsToItsBackup` in `test/e2e`.
