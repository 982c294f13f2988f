# A panic in a Scanner or Valuer, or forgotten rows, suspended a cell for good

**Found by** an independent tester of the clients (a model), from a lead.

**How it showed.** A handler panicked in its `Valuer` or `Scanner`, or returned with rows open after a scan into `sql.RawBytes`. The request
hung until its time was up. After two, the cell answered 503 until its node was replaced.

**Cause.** In each case `database/sql` keeps a read lock. Sluice ended the transaction with `Tx.Rollback`, which waits for that lock.

**Fix.** The session takes back its statements and cursors itself, and leaves `database/sql` to end its part in the background, if it ever does.

One case is beyond that. After a panic in a `Scanner`, a deferred `Rows.Close`, such as the one in `Row.Scan`, waits for ever in the app's own
goroutine. It does so with any driver, and no driver is called in between. That request still runs out of time. But a handler that is found
in this state no longer counts towards a suspension, which is there for handlers that take a core. It still counts towards replacing the node, since it keeps its memory.

**N2: failing it sooner** was weighed again, and left. The stuck goroutine can be tied to its cell only by a label or an id that every request would pay for.
Each such request also leaks its connection for good, so failing it after 2 s would let a broken route fill the node fifteen times as fast. Go 1.27 lets a driver run the `Scanner` itself, where its panic can be caught.

**Cost.** When a handler runs out of time, the node reads its goroutines' stacks, at most ten times a second.

**Tests.** `TestTransactionEndsWhateverTheAppLeavesOpen` in `internal/node/celldb`, and `TestPanicsInAScannerDoNotSuspendTheCell` in `sluicetest`.
