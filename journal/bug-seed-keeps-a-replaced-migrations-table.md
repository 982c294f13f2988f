# A seed kept the rows of a migration that `--force` had replaced

**Found by** a tester (a model), who tried other inputs on the fix for held cells' seeds.

**How it showed.** Migration 2 made an index and a table. `deploy --force` replaced it by one that made only the index. An older cell entered a seed, whose script was right for the program's schema. The preview had the table's real rows.

**Cause.** The leader compared only how many migrations a copy has had. The preview's import refuses a file that lacks something, but not one that has more.

**Fix.** Once the ledger has a displaced migration, the node must have the fleet's very migrations, and the copy the very schema of a new cell. The order has a path of its own, since a node of 0.6.0 would pass over a new field. A seed that 0.6.0 made for such a fleet is not planted.
The ledger's own digests of schemas were no guide: those after a replaced migration are not renewed. Checking every fleet so would refuse apps that make tables in their handlers.

**Cost.** In a fleet that has had such a `--force`, a cell with a table that no migration makes cannot enter a seed.
A `--force` that changes only what a migration does to rows is still not seen: nothing in a cell says which script it has run.

**Tests.** `TestAnExactSeedTakesOnlyACellThatHasHadItsOwnMigrations` and `TestAfterAForcedMigrationNoNodeScrubsWithoutCheckingTheSchema`.
