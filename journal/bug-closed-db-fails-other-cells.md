# One request of a GORM app had every cell of its node answer 500

**Found by** an independent tester of the clients (a model).

**How it showed.** A handler closed GORM's `DB()`, as is usual, or a goroutine called `gorm.Open` after its handler had returned. All 800 later requests to other cells got `sql: database is closed`, and the node was not replaced.

**Cause.** GORM takes the `*sql.DB` out of a `*sql.Tx` by reflection. That belongs to a pooled connection, which serves one cell after another, and which went back to the pool after it had failed to begin.

**Fix.** A connection whose `*sql.DB` cannot begin a transaction gets a new one. Two other uses of it were mended too. `SetMaxOpenConns(1)` could have later cells wait for ever, so that limit is lifted before each
transaction. A statement on the `*sql.DB` itself panicked, and now returns an error.

| option | why not |
| --- | --- |
| A `*sql.DB` for each transaction | It starts one more goroutine for each request. |
| Close the connection that fails | One request of another cell would still fail. |

**Cost.** Each transaction takes one more lock, which nobody else holds. It was not timed.

**Test.** `TestWhatAnAppDoesToTheDBBehindItsTransactionHarmsNoOtherCell` in `internal/node/celldb`.
