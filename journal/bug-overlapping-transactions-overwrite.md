# Transactions side by side sold one item three times (SQL7)

**Found by** a tester of the library's rules (a model).

**How it showed.** A handler ran three orders under `Promise.all`, each in `await db.transaction(async …)`. All three read a stock of 1 and wrote 0, and the client got 200. Version 0.5.0 had answered 500.

**Cause.** [The rules for savepoints](memos-and-savepoints.md) asked only what a failure undoes, and concluded that "a success needs no care at all". But a savepoint isolates nothing: the three shared one connection.

**Fix.** The handler fails, whatever it catches, if work overlaps an open transaction. We found three forms of that:

- A transaction begins beside an open one that does not enclose it.
- A synchronous function reads, and returns a builder. Its savepoint was released before the builder ran, so three of them read first and wrote later. Such a builder is now awaited within its savepoint.
- Plain code changes rows between two statements of a transaction, which then overwrites them. Version 0.5.0 had this too. A write before the first statement or after the last is in turn, and passes.

| option | why not |
| --- | --- |
| let transactions take turns | `transactionSync` must return the value of a synchronous function at once. Drizzle wraps each function in a plain arrow, so nothing shows beforehand which kind it has. |
| throw, and let the handler go on | Handlers catch a transaction's errors as "duplicate" or "sold out", so the refusal would pass for an answer. |
| refuse only transactions whose statements conflict | A transaction may read a memo, which no statement shows. And an app would pass its tests, and fail when timing changed. |

**Cost.** Transactions under `Promise.all` get 500 again, also if they only read. So does a harmless write in the middle of one, such as a log's line. The guard is in the npm package, so a bundle of 0.6.0 has the bug until it is built again.

**Test.** `TestTransactionsThatOverlapTakeTurnsOrAreRefused` draws orders of five kinds, together and in turn.
