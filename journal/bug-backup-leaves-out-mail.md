# A10: A backup left out mail that was on its way

**Found by** an independent tester (a model).

**How it showed.** The restored fleet lacked those letters, and nothing said so.

**Cause.** Waiting mail was dropped from each copy, and ranges were read at different moments.

**Fix.** A backup keeps mail, and reads cells again until three surveys prove that its copies are a cut. The options are in
[backup-cut.md](backup-cut.md).

**Cost and limits.** Deliveries pause for the last round, which took about 150 ms in a small fleet.

**Tests.** `TestABackupIsACutOfItsMail` in `internal/backup`, `TestABackupUnderConstantMailLosesAndRepeatsNone` in `test/e2e`.
