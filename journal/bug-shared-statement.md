# L2: Runs of one prepared statement had each other's arguments

**Found by** an independent tester of the library (a model).

**How it showed.** A handler's goroutines shared a `*sql.Stmt`. A fifth of the reads returned another row, and inserts with
`RETURNING` saved another call's values. One goroutine was enough, if it ran a statement again while that had rows open.

**Cause.** A `*sql.Stmt` was one compiled statement, which has one set of arguments and one place among its rows. A query binds
when it begins and steps later, so the next query bound over it.

**Fix.** Each run borrows a compiled statement of its own, and gives it back when its rows are closed. Making a second run wait
would have hung a loop that runs its own statement. Blobs are now copied out of SQLite's memory, which serves other cells later.

**Cost.** Runs that overlap compile the statement again. Reading a blob takes one more copy.

**Test.** `TestRunsOfOneStatementHaveTheirOwnArguments` in `internal/node/celldb`.
