# A repair kept an older state, though the backup had the lost write

**Found by** `TestAGarbledLogEndsByARepairAndThenHoldsNoPurge/lanes`, in one full run of many. Four cells each lost an acknowledged write that the backup had.

**Cause.** `fleet repair --from` chose between a cell's last whole state and the backup's copy by time: the state won if its last commit was no earlier than the second in which the backup began.
The four cells had two writes and the backup's start within one second, and the damage took only the second write. The window is really as long as the backup takes, since it reads a cell some time after it has begun.

| option | why not |
| --- | --- |
| Let the backup win a tie | It then loses the writes made just after it, and a long backup still loses. |
| Compare commits' numbers | They go back with a repair. A second repair from an old backup would undo the writes since the first. |
| **Times first, and numbers until the copy was written** | Chosen. A backup now notes the second of each copy's last commit. For an older backup only its first second is mended. |

The node and the command's listing each had the comparison. Both now call `damage.BackupIsNewer`.

**Tests.** `TestARepairTakesAWriteThatTheBackupHadInItsFirstSecond` fails without the fix. `TestWhichOfABackupAndWhatIsLeftIsNewer` has the other cases.
