# B1: A rollback to a program that writes a dropped column passed

**Found by** an independent tester (a model).

**How it showed.** It exited 0, and every write then got 500 in a `Healthy` fleet.

**Cause.** Nothing tried the old program on the newer schema, and health looked only for five failures in a row.

**Fix.** The statements that the target has run are compiled for the newer schema first. A rollback is judged afterwards, and health follows the share
of errors. The options are in [rollback-rules.md](rollback-rules.md).

**Cost and limits.** Such a rollback takes a trial. A statement that has never run is not seen.

**Tests.** `TestARollbackToAProgramThatWritesADroppedColumnIsRefused` in `test/e2e`, `TestHealthFollowsTheErrorsThatUsersGet` in `test/e2e`.
