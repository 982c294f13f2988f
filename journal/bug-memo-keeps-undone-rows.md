# A memo that a join had loaded kept undone rows

[Rules](memos-and-savepoints.md) have since replaced what follows, and closed what it leaves open.

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A memo was loaded by `JOIN ... USING` inside a savepoint. After `ROLLBACK TO`, `Memo` still counted the undone row, and the handler saved that. So it was with `fts5vocab`, and in 0.4.0.

**Cause.** [The earlier fix](bug-memo-outlives-savepoint.md) took a load's tables from SQLite's authorizer, which names neither.

**Fix.** A load's tables also come from each query's `EXPLAIN`. To look for names in its text would miss views. To forget every value lost edits once before.

**Cost.** Each distinct query of a load is compiled twice, and reads the schema. It was not measured.

**A wrong saving.** At first only loads inside a savepoint with writes paid that. A value that was loaded earlier, and that the handler changed for an undone write, then stayed for the rest of the transaction.

**Test.** `TestALoadKnowsTheTablesThatItOnlyOpens`.
