# A restore missed a bad migration that somebody else had run

**Found by** a reviewer of shared causes and an independent tester of the operator's tools (both models).

**How it showed.** An idle cell ran release 2's bad migration under release 3, and a file ran it as it was imported. `--before-release 2` neither mended nor named either, and exited 0.

**Cause.** A step was the release's only if its stamp and its maker said so.

**Fix.** The question now lists the releases' migrations that the newest release lacks or has repaired, with every release that has had them. A later step that changed data by one is harm.
One that the newest release still has is left out: it would run again, and a sound backfill would cost cells their later writes.
A migration that shares a commit with a write, or ran in an import, has no recorded effect. Such a cell is marked `keeps-migration`. `--include-unknown` takes the first kind. Going back would delete the second.
A tester of the fix (a model) found three more ways to go unnamed, all mended: a late migration that only adds, a cell that a later release made, and a restore that is repeated after the withdrawal.

**Cost and limits.** A node of 0.4.0 ignores the list, so such a restore is refused there if a later release has had the migration. It is not refused for imports alone,
which would bar every restore after a bad migration, so those stay unnamed until the app is rebuilt. An import is marked even if its file had the migration already.

**Test.** `TestAMigrationIsOfTheReleaseThatBroughtItWhoeverRunsIt`, `TestALedgerKnowsWhichReleasesHaveHadAScriptThatIsWithdrawn` and `TestANodeThatCannotFindLateMigrationsIsNotBelieved`.
