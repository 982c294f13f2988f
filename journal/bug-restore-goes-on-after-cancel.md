# A15: Cells could go back after `--cancel` or `--wait` had returned

**Found by** an independent tester who read the code (a model).

**How it showed.** By reading: an order that was on its way still ran.

**Cause.** Nodes learned of a restore's end only from their next report.

**Fix.** A node takes an order only while its notice says that the restore is running, and every node acknowledges the end. The options are in
[restore-plans.md](restore-plans.md).

**Cost and limits.** A frozen node delays the end until it is given up.

**Tests.** `TestNoCellGoesBackAfterACancel` in `test/e2e`, `TestALateOrderOfARestoreIsRefused` in `internal/node/hold`.
