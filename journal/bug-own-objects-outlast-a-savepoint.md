# A handler's own objects outlast an undone savepoint (DATA4, DATA6)

**Found by** a tester of the library's rules (a model), who showed both on real processes. Neither is fixed. This is why no fix is possible, short of refusing sound handlers.

## DATA6: a total that the rows do not have

A handler gets a cart from a memo, adds 500 to it and to the rows within a savepoint, and rolls back. It then answers 510, or calls `ForgetAll` and saves 510, where the rows have 10.

**The memo is not the cause.** We ran the same script with the call of `sluice.Memo` replaced by a call of its loader. It answered 510 and saved 510 too. The wrong value is in an object that the handler holds, as in any program on plain SQLite.
The memo itself is dropped: the next handler loads 10.

**No node can tell.** Take a second handler, which subtracts the 500 again before it answers or saves. It is right, and follows the manual. It makes the same calls in the same order, and only a number in its answer or its statement differs.
A node does not know what that number should be. So whatever refuses the first handler refuses the second.

| attempt | why it fails |
| --- | --- |
| refuse every 2xx after such an undo, unless `ForgetAll` was called | It mends the script's first half, and breaks each handler that catches a duplicate and answers 200. The remedy would be to call `ForgetAll`, after which the same 510 is answered. |
| also remove `ForgetAll` | No handler with a memo could catch a failed transaction. The same handler without a memo would stay wrong. |
| zero the value at the undo | The handler answers 0, which is as wrong. |
| have the library copy each memo at a savepoint, and compare it after an undo | A second reader (a model) noted that this does tell the two handlers apart. But one that has put the 510 in a variable of its own, and then subtracts, passes the comparison and is still wrong. |

## DATA4: a queued line that a savepoint undoes

A handler queues a line, and its synchronous transaction flushes the queue before it fails. The handler catches that, and answers 200 without the line.

The node sees `SAVEPOINT`, an insert into `audit`, a failed insert and `ROLLBACK TO`. It sees exactly the same from a function that inserts the line itself, whose line the manual promises to undo. A string in an array has no record of who put it there.
To keep the line breaks that promise, and to fail the request means that no failed transaction can be caught. The same code loses the line on Node.js's own SQLite, without Sluice.

The changelog of 0.6.0 lists both as fixed. That is true of [what those rules cover](memos-and-savepoints.md): a memo that outlives its handler, and asynchronous transactions.

**Tests.** `TestAHandlerWithAMemoMayOnlyAnswerAfterAnUndoneSavepoint` shows that no later handler gets the undone change.
