# H1: A nil pointer as an error killed node after node, and Goexit blocked timers

**Found by** independent testers of the library, of the code and of the clients (models).

**How it showed.** `OnTimer`, `OnMail` or a task returned a nil `*MyError`. Each node that got the cell died, and the cell was never
suspended. After `runtime.Goexit` in `OnTimer`, the timer ran each second and stayed ahead of all others.

**Causes.**

- An error's methods are the app's code, and were called outside the function that recovers panics.
- The deferred call that clears a cell from the black box also ran in a panic, so the next node blamed nobody.
- A handler that had run out of time left the black box, although it could still kill its node.
- A worker that exits cannot settle its job, and nobody else did.

**Fix.** `protect`, which every callback passes through, takes the error's text while it can still recover, and hides the error behind
guarded `Is` and `As`. Checking for a nil pointer would have missed one that is wrapped. `Transact` still returns the very error.
A goroutine in a panic leaves the black box and its label as they are, and a handler stays in the box until it returns. A job whose worker exits is settled like one that ran out of time.

**Cost.** None. A request whose handler calls `runtime.Goexit` now gets 500, where it was refused and tried again.

**Tests.** `TestAnyEndOfACallbackIsAnOrdinaryFailure` in `sluicetest`, `TestAHandlerThatRanOutOfTimeIsBlamedUntilItReturns` in `internal/node/kernel`,
and `TestWhoIsSuspendedAfterTwoRealDeaths` in `internal/node/blackbox`.
