# No migration could drop or rename a vector table, and REPLACE failed (SQL6)

**Found by** a tester of other systems' bug reports (a model).

**How it showed.** Each such migration was judged bad on an empty database, with "SQL logic error". `INSERT OR REPLACE` of a rowid that was there gave "constraint failed".

**Cause.** Dropping the module's own tables begins savepoints. At each, a table that has had no vector read its settings again, from a table that had just gone. The module also tells SQLite that it follows `OR` clauses, but has no code for `REPLACE`.

**Fix.** [A savepoint calls the module only if it has entries to write](pending-vectors.md). After a conflict under `OR REPLACE`, the wrapper deletes the old row and writes again.

**Test.** `TestAVectorTableCanBeDroppedAndRenamed` and `TestNoStatementCanTellThatAVectorTableHoldsEntriesBack`.
