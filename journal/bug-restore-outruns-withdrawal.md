# A restore ran while its migration was still being withdrawn

**Found by** an independent tester of the operator's tools (a model). It was a hole in [an earlier fix](bug-restore-misses-late-migration.md).

**How it showed.** Release 2 brought a bad migration, 3 carried it, and 4 withdrew it. `--before-release 2` ran during the rollout of 4, and exited 0. Its repeat called all 40 cells `already-undone`, and 38 were still harmed.
After two rollbacks, restored cells ran the migration again. And `cell export --before-release` showed an older state than the restore gave.

**Cause.** A release's migrations are counted only once it has every cell. Until then it was taken to have them all, so nothing seemed withdrawn. The repeat then compared the restore's start with the release's creation.
The restore waited only for the release after its own. The export's question lacked the list of withdrawn migrations.

**Fix.** A restore waits for the release after the last that has a withdrawn migration. If a later release has carried the migration, and the newest is not counted yet, it waits for that.
It records which release had every cell, and a repeat goes by that number, not by a time. An export and a query get the same list.

**Cost.** Such a restore now waits for a rollout that is under way, even one that turns out to keep the migration. It says so.

**Tests:** `TestARestoreWaitsUntilAWithdrawnMigrationCanNoLongerRun`, `TestARestoreHasWorkAgainOnceAMigrationIsWithdrawn`, `TestACellIsShownAsBeforeAMigrationThatItRanUnderALaterRelease`.
