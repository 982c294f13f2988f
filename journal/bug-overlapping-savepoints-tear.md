# Overlapping transactions in TypeScript lost half a write

[Rules](memos-and-savepoints.md) have since replaced what follows, and closed what it leaves open.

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

**Queues.** That tester also showed that a queue which calls its next job from the last one's code makes an outside write look like the savepoint's. It was reported as done, and undone.
We first thought that no sign could tell. There is one: the report. Code inside settles a promise that the handler made outside, which V8's promise hooks show. If such a savepoint is undone, before or after, the handler fails.
A body's stream has such promises for its own state, so those that Node.js's readable streams settle do not count.
From a guest's first savepoint on, each promise passes two more hooks, which was not measured. A failed savepoint that only signalled to outside code now gives 500 too.

**Connections and batches.** A third tester (a model) showed that this gave 500 to sequential code. A kept connection that the savepoint had opened settled a later `fetch`, and giving up a pipe settled its writer's state.
Now a promise that was made after the savepoint's end does not count, nor one that `fetch` or a stream settles, unless it reports a finished write or close.
The same tester lost an awaited write whose batch had one promise, made within the savepoint. So outside code that awaits an open savepoint's promise now shares it too, even if that is only a cached value.
`TestASavepointNeverUndoesABatchThatOtherCodeAwaitsInSilence` and two more cases of `TestSQLKeepsItsValuesAndItsRules` show these.

**What is left.** A queued job with no promise of its own is still undone with the savepoint whose code calls it. A closure has no record of who made it, so that is exactly a function which the savepoint calls for itself.
Only a 500 for every failed savepoint would refuse it, also for synchronous ones, since they can flush a queue too. No app could then catch a failed transaction.

**Cost.** Overlapping transactions that happened to end in the opposite order of their beginnings now get 500 too.

**Tests:** `TestASavepointNeverUndoesOtherCodesWorkInSilence`, and three cases of `TestSQLKeepsItsValuesAndItsRules`.

**Caused by the fix, and open (REST12).** An independent tester of the mend (a model) caught a failed transaction that had piped the body to a `WritableStream` made before it. The handler got 500 in 6 of 6 runs, and 200 before the fix.
The pipe's close settles a promise that the stream has had since it was made, so the stream counts as a shared queue.
A mend that exempted this promise in `pipeTo` passed all 31 cases of the script, and was left out because it lost a write. The handler gave a row to a sink that saves its rows as it closes, and a failed transaction then piped to that sink.
The answer was 200 without the row, where it is now 500. The guest cannot tell that sink from a harmless one. The script is in `test/known`.
