# A task's transaction was refused in a burst

**Found by** an independent tester of clients and the library (a model), in work that had not been released.

**How it showed.** 400 cells mailed one. All 10 of that cell's tasks got "too many requests waiting" from `Transact`, and their writes were dropped.

**Cause.** [The scheduler](requests-first.md) refuses work that would wait long, on the ground that it is recorded and will be tried again. A task's transaction
is not, and the app cannot safely repeat it after an error.

**Fix.** It waits for its turn until its context ends. It still gives way to requests. A loop of retries in `Transact` would have lost its place each time.

**What failed.** At first all of them joined the cell's line of timers and mail, which refuses work once it is long. A new tester (a model) showed that 100
workers in a loop then starved those for good. Now they have a line of their own, and one at a time goes on to the other. Another tester (a model) then did the same with four workers
of 3.6 s, which made that line seem slow. So they no longer count in its pace.

**Cost.** A task can wait for as long as a burst lasts.

**Tests.** `TestABurstOfTransactionsRunsLateAndLosesNone` and `TestEndlessTransactionsStarveNoMail`, in `internal/node/tasks`.
