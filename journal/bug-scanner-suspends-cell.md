# A panic in a Scanner or Valuer, or forgotten rows, suspended a cell for good

**Found by** an independent tester of the clients (a model), from a lead.

**How it showed.** A handler panicked in its `Valuer` or `Scanner`, or returned with rows open after a scan into `sql.RawBytes`. The request
hung until its time was up. After two, the cell answered 503 until its node was replaced.

**Cause.** In each case `database/sql` keeps a read lock. Sluice ended the transaction with `Tx.Rollback`, which waits for that lock.

**Fix.** The session takes back its statements and cursors itself, and leaves `database/sql` to end its part in the background, if it ever does.

One case is beyond that. After a panic in a `Scanner`, a deferred `Rows.Close`, such as the one in `Row.Scan`, waits for ever in the app's own
goroutine. It does so with any driver, and no driver is called in between. A handler that is found
in this state does not count towards a suspension, which is there for handlers that take a core. It still counts towards replacing the node, since it keeps its memory.

**N2: that request held its cell until `limits.handler`.** The stuck goroutine was not tied to its cell, since a label of its own would cost every request an allocation. Labels now come from a pool,
and each has one job at a time. When a handler has had rows open after 100 ms, the node reads the goroutines' stacks, and fails the request whose label is on such a one. It looks again whenever
the handler's time has doubled. A `Scanner` in a goroutine that the handler has started, or in a rehearsal, still waits for the limit. Go 1.27 lets a driver run the `Scanner` itself, where its panic can be caught.

**N50: rows that are left open after a scan into `sql.RawBytes`** fail nothing, but two goroutines of `database/sql` wait for their lock for good. 3,000 such requests kept 11 KiB each, and each keeps its body. Only the
`*sql.Rows` can give that lock back, and no driver is shown it. Leaving the transaction's context open does not help: the same two then wait for that.

**Cost.** Reading the stacks takes at most a twentieth of a core, and only while handlers are slow with rows open. When a handler runs out of time, the node reads them too, at most ten times a second.
A client that repeats a request whose `Scanner` panics has the node replaced sooner, since each keeps its memory.

**Tests.** `TestTransactionEndsWhateverTheAppLeavesOpen` in `internal/node/celldb`, and those of a `Scanner` in `sluicetest/failure_test.go`.
