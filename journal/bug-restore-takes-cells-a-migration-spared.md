# A restore took cells whose rows a migration had left as they were

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One migration made a table, filled it, and deleted rows that only one cell had. The restore to before its release took all 41 cells, and 40 lost good writes.

**Cause.** A migration changed data if it could write to what the cell had, and wrote some row. Both were asked of the whole script, so one statement's aim and another's rows made a change.

**Fix.** The script runs one statement at a time, and each is judged by itself. A second tester (a model) showed that FTS5 writes its pending terms during a later statement,
so virtual tables are now flushed after each statement that writes.

**Options.** SQLite's authorizer does not say where a statement ends, and the binding traces only statements that it has prepared. Splitting the text by hand would need SQLite's rules for triggers.

**Cost.** The binding copies the rest of the script for each statement. After 16 MiB of that, which takes about a thousand statements, what is left is judged as one. So is a statement with the triggers that it fires.

**Test.** `TestAMigrationOnlyAddsUnlessItChangesWhatTheCellHad`, in `internal/node/celldb`.
