# A restore judged a release by earlier releases' migrations

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Migrations are lazy, so an idle cell gets a good release's at its first request under a later, bad one.

- The good migration changed rows, and the bad release only read the cell. The restore took it, and 40 of 40 cells lost their later writes.
- The good migration filled a new table, and the bad one blanked it. Together they "only added", so 40 of 40 cells stayed blanked, and were listed as `schema-only`.

**Cause.** A commit had one impact for all the migrations that it ran, and that was charged to whichever release served.

**Fix.** The controller tells nodes how many migrations the app had before the release. A commit's schema says how many the cell had afterwards, so the difference is the release's own.
If there are none, the commit is not its work. Otherwise they are a tail of those that ran. A node does not know where releases begin, so it watches each tail by itself, and the commit's tag has a bit
for each whose impact differs from the whole's. Those are the 26 bits in which a restore has its id.

A commit of fa2ef7c has no tag. There the earlier migrations are run on the state before it, and the result is compared with the state after it.

The count is that of the release just before, not the fleet's most. A migration that was rolled back and is deployed again is the new release's own.

**Options.**

- Replaying for every commit needs no bits. But a backfill with `random()` or the time gives other values, and its cell would be taken. That remains for commits of fa2ef7c.
- One commit for each migration would let a failure leave a cell half migrated, and cost a write each.

**Cost.** An existing cell that lacks several migrations reads its list of tables once for each, up to 27 times. A release with over 26 migrations of its own is judged by the whole commit.

**Tests.** `TestAReleaseIsJudgedByItsOwnMigrationsInACellThatLackedEarlierOnes` in `internal/node/restore`, and `TestNodesAreToldWhichMigrationsCameBeforeARelease` in `internal/protocol/fleet`.

**A second tester** found two gaps in the first fix. A later repair of the earlier migration made it count as the release's again, since the ledger names only the latest release for each. The saved count
of the release before now decides. And `cell query --before-release` was not told the count, so it showed another state than the restore made (`TestAQueryShowsWhatARestoreMakesOfACellThatLackedAMigration`).

The second fix counted all migrations from a repaired one on as the repairing release's, and the tester showed that this took cells which had never run the repair. Now only the repaired one counts, and only in a cell that ran it.
If a later one changed data in the same commit, the two cannot be told apart, and the cell is listed as `schema-only` (`TestAReleaseThatRepairsAMigrationIsJudgedByThatOneOnly`).
[Later](bug-restore-misses-bad-repair.md) the commit got a bit for that too, and the tails were halved to 13.

A third tester showed that this still took cells which had run the first text, under an earlier release of the restore's scope. The question now names the repairing release, and a query is given the restore's whole scope.
