# Once a vector index was trained, an insert returned another row's id (SQL3)

**Found by** a tester of runs and vectors (a model).

**How it showed.** A trigger copied each document's embedding to a vector table. After the training, ten inserts each gave the id 2, and the handler saved ten owners on that document.

**Cause.** `vec1` wrote the index's entry as the statement ended, and left that row as SQLite's last.

**Fix.** [Wrappers around the module](pending-vectors.md) put the last rowid and the count of changes back. An insert of several vectors now leaves the last one's rowid too.

**Test.** `TestNoStatementCanTellThatAVectorTableHoldsEntriesBack`.
