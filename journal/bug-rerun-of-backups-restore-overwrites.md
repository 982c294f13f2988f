# The rerun of an interrupted `backup restore` overwrote the cells that were in place

**Found by** an independent tester of the operator's tools (a model).

## It changed backups

**How it showed.** A restore with `--replace` was interrupted, a scheduled backup landed, and the same command ran again. It loaded the newer backup over the cells in place, and left a mixture of the two.

**Cause.** Only without `--replace` did the command go on with the interrupted backup.

**Fix.** It does so either way, and says so. `--backup` names another, and with `--replace` so does a source that lacks the interrupted one.

**Test.** `TestAnInterruptedRestoreKeepsToItsBackup` in `test/e2e`.

## It forgot the cells of a long restore

**How it showed.** A restore was interrupted after eleven minutes, and run again at once. It failed with "the cell is not empty", and with `--replace` it overwrote the writes that its first cells had had since.

**Cause.** A cell knew that it had had its file by a receipt, which lasts ten minutes. A load has no time limit.

**Fix.** The load's key also goes into the row that has the cell's last restore, which never expires. A cell that is deleted or overwritten passes it on for as long as that load is under way.

| option | verdict |
| --- | --- |
| A receipt that lasts for days | A deleted or purged cell would keep its name for as long, and an app of fa2ef7c could not be told to drop it. |
| The controller notes each finished range | A range can itself take over ten minutes. |

**Cost.** A row of about 30 bytes in each cell, which stays until it is next overwritten. A cell that is deleted or purged during a load keeps its name until the load ends.

**Test.** `TestACellTakesItsFileOnceHoweverLongItsLoadLasts` in `internal/node/backup`.
