# An indexed search missed what its own transaction had written (SQL5)

**Found by** a tester of runs and vectors (a model).

**How it showed.** 40 of 40 searches missed the vector that their request had just inserted or updated. The next request found each.

**Cause.** A search reads only the index's tables, and the entries were still in memory.

**Fix.** [The entries are written before a search](pending-vectors.md), and before `PRAGMA integrity_check`.

**Test.** `TestNoStatementCanTellThatAVectorTableHoldsEntriesBack`.
