# A second rollback skipped its trial

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** Release 3 dropped a column that only release 1 used. After a rollback to 2, `rollback --to 1` passed with both parts of its trial skipped, and every write failed.

**Cause.** Both parts wanted a running node whose program had the missing migrations. The cells kept the schema, but no such node was left, and that was taken for the case of nodes that are down.

**Fix.** If the newest release serves, and no node has all the migrations, the leader starts a node of the release that brought the last one, only to compile the target's SQL. Any node of the newest release gives the requests.
If that node does not start, or its release is no longer kept, the trial is unfinished. A target that has passed every stop since that migration is treated as before.

Trying only the requests would have been smaller, but passes any target while the fleet is idle. Refusing every such rollback would have refused sound ones.

**Tests:** `TestASecondRollbackIsTriedToo`, which failed before, and `TestASecondRollbackThatFitsTheSchemaPasses`.

**Cost:** such a rollback waits for one more node to start.

A tester of the fix (a model) put a deploy that was judged bad before it had a cell between the two rollbacks, and the trial was skipped again: it wanted a serving node of the newest release.
Any serving node now does, and a node whose migrations no cell has never stands for the schema. `TestASecondRollbackIsTriedAfterADeployThatGotNoCell` shows it.

That locked out a first rollback, as the next tester (a model) showed: a canary with a migration crashed at each start, an old node served, and the trial waited for a node of the crashing release.
Such a node is no longer started for the release that is being left, and one that is judged bad skips the check. `TestARollbackLeavesACanaryWithAMigrationThatNoLongerStarts` shows it.

A third tester (a model) showed that this asked about the wrong release, both ways. A failed fix of such a canary locked the rollback out, and on a sound fleet a rollback passed untried because the migration's release had once crashed.
The check is now skipped only if the release that is being left is bad. `TestARollbackLeavesAFailedFixOfACanaryWithAMigration` and
`TestASecondRollbackIsHeldIfTheMigrationsReleaseNoLongerStarts` show the two ways, and both fail with the earlier rule.

A fourth tester (a model) showed that the newest release is the wrong one to ask about too, since it may have no cell. After a deploy that never started, a breaking rollback passed untried.
And a paused fix locked out the rollback of a canary whose cells were down. So the rule now looks at the cells: the check is skipped only if some are with a release that is bad or cannot run.
`TestARollbackLeavesACanaryThatNoLongerStartsWhileItsFixIsPaused` and the end of `TestASecondRollbackIsHeldIfTheMigrationsReleaseNoLongerStarts` failed before. The scripts of the last two testers pass.

**Cost:** while every cell is on a sound release and the migration's release cannot start, a rollback past that migration needs `--force`.
