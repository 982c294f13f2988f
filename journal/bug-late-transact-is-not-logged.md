# A late Transact was lost without a log (SQL9)

**Found by** a tester of the library's rules (a model).

**How it showed.** A plain goroutine called `sluice.Transact` after its handler had returned, and dropped the error. The log had no line. Nor had it for `Progress` or `Memo`.

**Cause.** `Transact` and `Progress` answered "is for tasks" before they looked whether the handler had returned. `Memo` never looked, so it could hand out a value that the next handler was using.

**Fix.** All three fail, and count as [lost work](work-lost-after-a-handler.md). It costs nothing.

**Test.** `TestWorkThatAGoroutineLosesAfterItsHandlerCountsAsAnError`.
