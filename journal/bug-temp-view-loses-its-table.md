# A migration's `TEMP` view lost its table

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A later migration read a `TEMP` view whose table had been dropped, and failed. Another read a `TEMP` table whose trigger had been dropped, and rows were missing. 0.4.0 ran both rightly.

**Cause.** [The rule](bug-folder-of-migrations-runs-otherwise.md) judged each object alone, by whether a later script names it.

**Fix.** The rule is replaced by one for all of them. If a later script needs any, no cell can have run the two apart, so all stay. Following references between objects was rejected: a trigger matters though nothing names it.

**What is left.** Where the later script can run alone, as after its own `CREATE TEMP TABLE IF NOT EXISTS`, it starts with nothing. In 0.4.0 it saw the earlier rows and triggers only in cells that ran both at once, so no rule can match every cell of 0.4.0.

**Test.** `TestMigrationsThatCanOnlyRunTogetherShareEveryTemporaryObject`.
