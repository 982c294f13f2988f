# A migration's `TEMP` view lost its table

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A later migration read a `TEMP` view whose table had been dropped, and failed. Another read a `TEMP` table whose trigger had been dropped, and rows were missing. 0.4.0 ran both rightly.

**Cause.** [The rule](bug-folder-of-migrations-runs-otherwise.md) judged each object alone, by whether a later script names it.

**First fix.** If a later script needed any object, all stayed. A tester (a model) then showed DATA26: a script that can run alone, as after its own `CREATE TEMP TABLE IF NOT EXISTS`, started with nothing, and new cells silently lacked rows.

**Fix.** The rule is gone. As in 0.4.0, nothing is dropped until the cell has had its last migration. No rule at run time can be right, since cells that ran the two scripts apart already differ from those that ran them together.
So the list is refused, naming both migrations, if a script can run with and without an object that an earlier one leaves: see `temporary.go`. Whatever that check misses runs as it did in 0.4.0.
Its first version took a third script's need of the table as proof that the first two always run together. But the second makes the table too.

**Cost.** Such an app needs the comment `-- sluice:shares-temp`, which changes no digest. A `TEMP` trigger that is left is taken to bear on any later write.

**Tests.** `TestAMigrationThatCouldRunAloneStillFindsWhatAnEarlierOneLeft`, `TestMigrationsThatCanOnlyRunTogetherShareEveryTemporaryObject`, and those in `temporary_test.go`.
