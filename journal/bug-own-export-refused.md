# M2: A working cell's export could not be imported

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cell had a view, trigger or foreign key that named a dropped table. It served well, but the import of its export said "cannot be used".

**Cause.** An import compiles every use of every table, to find what another build of SQLite has and this one lacks. An export cannot need such a thing
more than its cell did.

**Fix.** An export has a mark in its header, which repeats the file's change counter and schema cookie. While that fits, this one check is left out.
An export by an earlier version, or one that has been written to, needs `--force`.

**Cost.** None. **Test.** `TestExportThatNamesADroppedTableGoesInAgainUnlessEdited` in `internal/node/celldb`.

**A later tester** (a model) noticed the same for a foreign key to columns that are not unique, which a handler can make. The check of foreign keys is now left out for such an export too
(`TestExportWithAKeyThatNamesNoUniqueColumnGoesInAgain`).

That left such an export refused, even with `--force`, if it had been edited or fa2ef7c had made it. SQLite ends its check at the first such key, so the import now checks table by table. `--force` passes over a table
that SQLite cannot check, and a broken row in any other still refuses the file (`TestForceTakesAFileWithAKeyThatSQLiteCannotCheck`).
