# An import under an older program still ran an unmarked Down part (TSQL2)

**Found by** a tester of [the fix of DATA7](bug-import-runs-unmarked-down-part.md) (a model).

**How it showed.** A new fleet took a program whose second migration had an unmarked Down part. The team deployed the program that had made its files, imported those, and deployed the first program again. Each command exited 0, and 10 of 10 cells lost a row.

**Cause.** The import asked only the program that served, which lacked the migration. The deploy asked only the ledger, which had it.

**Fix.** A new program is spared the marker only for the migrations that the last completed release has.

**What is left.** `sluice rollback` to the first program is not checked in this way. A rollback must not wait for an edit of the source, and the ledger does not say which of its migrations are unended, so the import cannot refuse either.

**Cost.** After a rollback past such a migration, the next program must have the marker, or be forced.

**Test.** `TestANewFleetTakesNoDataThatLacksAMigrationWithoutAnEnd`.
