# A memo that a join had loaded kept undone rows

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A memo was loaded by `JOIN ... USING` inside a savepoint. After `ROLLBACK TO`, `Memo` still counted the undone row, and the handler saved that. So it was with `fts5vocab`, and in 0.4.0.

**Cause.** [The earlier fix](bug-memo-outlives-savepoint.md) took a load's tables from SQLite's authorizer, which names neither.

**Fix.** While a savepoint has writes to undo, a load's tables also come from each query's `EXPLAIN`. To look for names in its text would miss views. To forget every value lost edits once before.

**Cost.** Such a query is compiled twice, and reads the schema.

**What is left.** Other loads are spared that. So a value that was loaded earlier, and that the handler itself changes for an undone write to such a table, stays for the rest of that transaction.

**Test.** `TestALoadInASavepointKnowsTheTablesThatItOnlyOpens`.
