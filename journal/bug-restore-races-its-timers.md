# A8: A restore raced the timers of the cells that it had restored

**Found by** an independent tester (a model).

**How it showed.** About 170 of 300 letters from due timers survived. Into an empty fleet, `backup restore` failed with "the cell is not empty".

**Cause.** Restored cells mailed cells that were overwritten afterwards.

**Fix.** Timers and mail are held in a restore's cells until it ends. The options are in [restore-plans.md](restore-plans.md).

**Cost and limits.** They run late by the length of the restore.

**Tests.** `TestTheLettersOfDueTimersAllArriveOnceAfterARestore` in `test/e2e`, `TestARestoredBackupsTimersPayOnce` in `test/e2e`.
