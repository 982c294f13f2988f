# A memo kept the change of a statement that failed (SQL8)

**Found by** a tester of the library's rules (a model).

**How it showed.** `await db.transaction((tx) => { cart.total += price; return tx.insert(items).values(item); })` failed on a duplicate, and the handler answered 409. A later request saved a bill of 20 for items of 10.

**Cause.** A function that had written nothing and returned a builder was taken for empty, so its savepoint was released before the builder ran. No `ROLLBACK TO` followed the failure, and only that dropped memos.

**Fix.** The builder is awaited within its savepoint if the handler has a memo. The same handler without any transaction was as wrong, in Go too. So the node also drops a cell's memos when a statement fails after its handler has got one.
That part protects bundles of 0.6.0 as well.

**Not taken.** To let such a handler only answer, as after a `ROLLBACK TO`. That would break each one that tries an insert and then updates.

**Cost.** The next handler loads its memos again. In a handler with a memo, `db.transaction((tx) => builder)` returns a promise, and no longer the builder.

**Test.** `TestNoMemoKeepsTheChangeOfAStatementThatFailed`.
