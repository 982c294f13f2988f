# B2: A rollback waited at a manual stage

**Found by** an independent tester (a model).

**How it showed.** It stopped at 25%, with 31 of 40 cells on the harmful program.

**Cause.** Stops applied if the old program had never run with the present secrets.

**Fix.** A rollback to a finished release passes no stage, and takes along only secrets that have passed a canary. The options are in
[rollback-rules.md](rollback-rules.md).

**Test.** `TestARollbackToAFinishedReleasePassesNoStage` in `test/e2e`.
