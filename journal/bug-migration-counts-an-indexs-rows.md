# `changes()` in a migration counted an index's own rows

**Found by** an independent tester of the fixes to restores (a model). It was never released.

**How it showed.** A migration wrote seven rows to an FTS5 table and then saved `changes()`. It saved 1, and the rollout finished.

**Cause.** To judge each statement of a migration by its own rows, Sluice has virtual tables flush between statements. FTS5 flushes by statements of its own, whose count replaced the app's.

**Fix.** The flush hides its count, as the library's own statements already did. Taking the flush out would have brought back restores that take spared cells.

**Test.** `TestChangesInAMigrationLeavesOutWhatAnIndexFlushes`.

## With a trigger

**Found by** a later tester (a model), as a corner of migrations. It was wider than that.

**How it showed.** `UPDATE seen SET n = changes()` on a table with a trigger saved 3, 1, 1. It did so after a flush, and also in a handler after any call to the library. As a
transaction's first write it saved 0 and then the count of the connection's last transaction, which may have been another cell's.

**Cause.** Sluice kept the app's count beside SQLite's, until SQLite's total moved. A trigger moves the total, and then puts back the count that was to be hidden.

**Fix.** Sluice puts the app's count back into SQLite, and `changes()` is SQLite's own again. There is no call for that, so it is written to the connection's memory, which the
library gives to extensions. The place is not a constant: each connection finds the word that `sqlite3_changes64` reports, and fails to open if there is none.

| option | why not |
| --- | --- |
| Tell from the two counts whether the app has written | Inside a trigger, a step's count can equal the hidden one. |
| Set the count by deleting as many rows from a virtual table | It takes time for each row, at each call to the library. |

**Cost.** None: the guesses from a statement's text are gone. A handler's first `changes()` is now 0 even if its cell has just been migrated.

**Test.** `TestChangesHoldsThroughAStatementThatHasATrigger`.
