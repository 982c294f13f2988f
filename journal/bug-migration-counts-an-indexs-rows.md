# `changes()` in a migration counted an index's own rows

**Found by** an independent tester of the fixes to restores (a model). It was never released.

**How it showed.** A migration wrote seven rows to an FTS5 table and then saved `changes()`. It saved 1, and the rollout finished.

**Cause.** To judge each statement of a migration by its own rows, Sluice has virtual tables flush between statements. FTS5 flushes by statements of its own, whose count replaced the app's.

**Fix.** The flush hides its count, as the library's own statements already did. Taking the flush out would have brought back restores that take spared cells.

**Test.** `TestChangesInAMigrationLeavesOutWhatAnIndexFlushes`.
