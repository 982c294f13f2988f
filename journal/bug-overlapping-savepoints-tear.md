# Overlapping transactions in TypeScript lost half a write

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** Two of Drizzle's transactions ran under `Promise.allSettled`, and the later failed first. The earlier was reported as done, and half of it was saved.

**Cause.** The guest checked only the order in which savepoints end, so it took the second for a nested one. Three more cases had the same root, that a savepoint
was a span of time and not a piece of code:

- A plain write beside a savepoint was undone with it.
- After `Promise.all` had failed a savepoint, its other branches went on writing, and that was saved.
- A thenable that is no `Promise`, such as Drizzle's query, ran after its savepoint had been released.

**Fix.** An `AsyncLocalStorage` says within which savepoints the running code was begun. One that begins beside an open one fails the handler, and so does undoing one that other code has shared.
Code of an undone savepoint cannot use the cell. A thenable is awaited within its savepoint. A second tester (a model) showed that this broke code which only returns a query's builder, so that is returned as it is if the savepoint is empty.

**Not taken.** A queue of transactions. `transactionSync` must run its function at once, since it cannot know whether that is asynchronous.

**What is left.** A queue that calls its next job from the last one's code makes an outside write look like the savepoint's, and it is undone with that. The outside code touches nothing of Sluice's
before then, and Drizzle's `tx` and `db` use one cell, so we found no sign by which to tell.

**Cost.** Overlapping transactions that happened to end in the opposite order of their beginnings now get 500 too.

**Tests:** `TestASavepointNeverUndoesOtherCodesWorkInSilence`, and three cases of `TestSQLKeepsItsValuesAndItsRules`.
