# A4: A repeated restore lost what had been written since

**Found by** an independent tester (a model).

**How it showed.** A finished `fleet restore --yes` was run again, and 50 of 50 cells lost their new writes.

**Cause.** A restore's commit looked like any other, so the bad writes still seemed to be in force.

**Fix.** A cell whose history shows that those writes are undone is left alone. The options are in [restore-plans.md](restore-plans.md).

**Cost and limits.** A second `--at 10m` needs `--again`.

**Tests.** `TestARetriedRestoreChangesNothing` in `test/e2e`, `TestWhatIsUndoneIsNotUndoneAgain` in `internal/protocol/undo`.
