# Work that is lost after its handler has returned

**Problem.** A tester (a model) ran tldraw's and Hocuspocus's servers in cells. Both pass edits on from a `setTimeout`, and catch what that throws. Half of the edits never reached other clients, and the status showed no error.
A late use of `cell` threw, but only an error that nothing caught was logged, and even that counted only in a rollout's evidence.

| option | why not |
| --- | --- |
| keep the transaction open until the handler's timers have run | One `setInterval`, or one connection's idle timer, would lock the cell until `limits.handler`. |
| run each late use in a transaction of its own | Its writes would not be atomic, and the cell may have moved. A synchronous call cannot wait for the cell's turn either. |
| fail the handler | Its answer has gone. |
| count it, and say why | chosen |

**What was built.** The late use itself is reported, whatever becomes of its error. The log has "work was lost", the remedy and the stack. The status, `errors_total` and the route `background` each count it.
It counts as a request too, since errors must never outnumber those.

- A guest reports one a second for each ended handler, since a library may keep one `cell` for hours.
- A late question is not counted. A handler may race its questions against a timer, and nothing is lost by that.
- Nor is the rest of a handler that threw or was broken off, as in a handoff, or of a rehearsal. That would blame sound apps for each move.

In Go the same holds for each call of the library, `sluice.Tx` among them. A `*sql.Tx` that a goroutine got earlier is refused by `database/sql` itself, with `ErrTxDone`, and no driver hears of that.
No way of counting those uses exists while the library hands out a `*sql.Tx`. Each statement begins in `Tx.grabConn`, which returns before it calls any code but the caller's own context:

| way | why it fails |
| --- | --- |
| keep the `Tx` open while the app has it | Its goroutine `awaitDone` keeps it reachable, so the collector can never say that the app has dropped it. Each handler would leak one. |
| keep some open for a few seconds | It would see only a sample, and none of the calls that pass the handler's context, which has ended. |
| hand out a type of Sluice's own | It breaks every app, and each library that takes a `*sql.Tx`. |

The goroutine always gets an error, so the manual has this as a limit.

**Tests.** `TestWorkThatIsLostAfterItsHandlerCountsAsAnError` and `TestWorkThatAGoroutineLosesAfterItsHandlerCountsAsAnError`.

**KN28.** The manual had lost that limit, and a tester (a model) showed ten late inserts with no line in the log. It has the limit again, with the way round: `sluice.Tx` logs a late call, so a goroutine should call it for each statement.
We looked for a way once more, in Go's source, and found only a fourth that fails. A copy of the `sql.Tx` struct would not be marked as done, but it would go on using a connection that `database/sql` has given to another cell.
