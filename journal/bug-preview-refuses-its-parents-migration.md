# A preview refused its parent's migration, and the advice broke the parent (TSQL5)

**Found by** a tester of [the fix of SQL2](bug-comment-swallows-sql.md) (a model). No release has had it.

**How it showed.** A fleet of 0.6.0 had had the migration `-- Reverted: DROP TABLE t;`. After the upgrade, its previews and any new fleet refused the program, and said to write `SELECT 1;`. The parent then refused that, as an edit of a migration that it had had.

**Cause.** A new fleet has an empty ledger, and the advised edit changed the script's digest.

**Fix.** Each such refusal also names an edit that keeps the digest, and so suits every fleet. The preview is still refused until that edit is made.

**Not taken.** To spare a preview what its parent has had. That would not help a staging fleet or `sluice dev`.

**Test.** `TestARefusalAdvisesAnEditThatSuitsAFleetWhichHasHadTheMigration`.
