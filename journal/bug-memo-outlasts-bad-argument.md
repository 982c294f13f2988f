# A memo kept the change of a statement with a bad argument (TSQL4)

**Found by** a tester of [the fix of SQL8](bug-memo-keeps-failed-statement.md) (a model).

**How it showed.** A client sent an object for a name. The handler had counted the item in its memo, the insert failed, and the answer was 400. The next request counted 3 items where the table had 2, in Go and in TypeScript.

**Cause.** `database/sql` and the guest each refuse such an argument themselves, so the session never heard of the failure.

**Fix.** The driver converts arguments itself, with the same converter, and a guest sends the new action `failed`.

**What is left.** In Go, a wrong number of arguments is still refused unseen. That does not depend on a client's input.

**Test.** `TestAStatementWithABadArgumentCountsAsUndoneOnceThereIsAMemo`, and the case `argument` of `TestNoMemoKeepsTheChangeOfAStatementThatFailed`.
