# A write and a rebuild in one transaction corrupted a vector table (SQL4)

**Found by** a tester of runs and vectors (a model).

**How it showed.** A table of 1,100 vectors got one more, and was rebuilt in the same request. Every later search failed, or no vector was left.

**Cause.** The new vector's entry was still in memory, and entered the new index in the old one's form. A rebuild that failed halfway was not undone, since SQLite keeps no journal for a statement of one row.

**Fix.** [The entries are written first](pending-vectors.md). A command that fails after it has changed rows fails the transaction. A table that is already corrupt must be restored from history.

**Test.** `TestNoStatementCanTellThatAVectorTableHoldsEntriesBack`.
