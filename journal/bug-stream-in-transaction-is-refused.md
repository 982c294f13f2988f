# A transaction that is filled from a stream is refused (TSQL3)

**Found by** a tester of [the fix of SQL7](bug-overlapping-transactions-overwrite.md) (a model). It is not fixed.

**How it showed.** One awaited transaction emptied a table, filled it from a stream's callbacks, and counted the rows. It got 500 if the stream had been made before the transaction, with `pipeThrough`, `readline` or `createGunzip`. Version 0.6.0 answered 200.

**Cause.** Such a callback runs in the asynchronous context of the stream's maker, so its insert counts as other code's write in the middle of a transaction.

**Why it stays.** The guest sees the same calls, in the same contexts, when a stream that has nothing to do with the transaction writes beside it.

| option | why not |
| --- | --- |
| refuse only a transaction that has read rows | `INSERT INTO old SELECT …` and then `DELETE` returns no row, and loses what was written between the two. |
| refuse only a later write | It passes a transaction that reads two tables at different moments, and still refuses one that records its import. |

To undo the check would bring back a lost update with a 200, which is worse than a refusal on each run. The error and the manual now give the remedy: make the stream inside the transaction, or read it with `for await`. Both were run.
