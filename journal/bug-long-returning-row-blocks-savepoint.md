# A long `RETURNING` row failed Drizzle's transaction

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** `tx.get` of a write whose row had over 48 KiB got "cannot release savepoint".

**Cause.** The row filled its page, so the statement stayed open. Drizzle closes no cursor.

**Fix.** The guest fetches all of a write's pages at once. No page ends with its first row, so a read of one long row leaves nothing open either.

**Cost.** A write's rows are all in the guest's memory, even under `exec`.

**Tests:** the case `long-last-rows` of `TestSQLKeepsItsValuesAndItsRules`.
