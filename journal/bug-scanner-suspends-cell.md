# A panic in a Scanner or Valuer, or forgotten rows, suspended a cell for good

**Found by** an independent tester of the clients (a model), from a lead.

**How it showed.** A handler panicked in its `Valuer` or `Scanner`, or returned with rows open after a scan into `sql.RawBytes`. The request
hung until its time was up. After two, the cell answered 503 until its node was replaced.

**Cause.** In each case `database/sql` keeps a read lock. Sluice ended the transaction with `Tx.Rollback`, which waits for that lock.

**Fix.** The session takes back its statements and cursors itself, and leaves `database/sql` to end its part in the background, if it ever does.

One case is beyond that. After a panic in a `Scanner`, a deferred `Rows.Close`, such as the one in `Row.Scan`, waits for ever in the app's own
goroutine. It does so with any driver, and no driver is called in between. That request still runs out of time. But a handler that is found
in this state no longer counts towards a suspension, which is there for handlers that take a core. It still counts towards replacing the node, since it keeps its memory.

**N2: failing it sooner** was built, and undone. A pooled label tied the stuck goroutine to its cell, and the request failed after 0.1 s. But each such request keeps its memory for good, and the wait is what limits their rate.
A tester (a model) took a node of 256 MiB to 644 MiB in two minutes with one client, against 60 MiB without the fix, and had a node end 15 times in three minutes. One slow cell is the lesser harm. Go 1.27 lets a driver run the `Scanner` itself, where its panic can be caught.

**N50: rows that are left open after a scan into `sql.RawBytes`** fail nothing, but two goroutines of `database/sql` wait for their lock for good. 3,000 such requests kept 11 KiB each, and each keeps its body. Only the
`*sql.Rows` can give that lock back, and no driver is shown it. Leaving the transaction's context open does not help: the same two then wait for that.

**Cost.** When a handler runs out of time, the node reads its goroutines' stacks, at most ten times a second.

**Tests.** `TestTransactionEndsWhateverTheAppLeavesOpen` in `internal/node/celldb`, and `TestPanicsInAScannerDoNotSuspendTheCell` in `sluicetest`.
