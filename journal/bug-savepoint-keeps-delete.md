# L1: A savepoint did not undo a deletion, a purge or a stream

**Found by** an independent tester of the library (a model).

**How it showed.** A handler called `Purge` in a savepoint, rolled that back and answered 409. The cell was erased all the same.
A `Stream` or an `Accept` that was rolled back still turned the answer into a stream, which then broke.

**Cause.** Both were noted in the call's Go state, which SQLite's savepoints know nothing of.

**Fix.** Whatever a savepoint must undo is in the database. A socket or stream is open if its row is there. A deletion is a
difference in the header's application ID, which never reaches a commit: either it is undone, or the cell is replaced.
See [who owns what](state-of-a-call.md).

| other option | why not |
| --- | --- |
| A row in one of Sluice's tables | A full cell could then not delete itself, and the table may have to be made first. |
| Follow `SAVEPOINT`, `RELEASE` and `ROLLBACK TO` through the authorizer | It hears of a statement when that is compiled, not when it runs. |

**Cost.** A few small statements in a transaction that deletes its cell or opens a socket.

**Test.** `TestASavepointUndoesCallsToTheLibrary` in `sluicetest`.
