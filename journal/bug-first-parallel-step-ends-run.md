# A step's TypeError under `Promise.all` ended its run for good

**Found by** a tester (a model) who read [the fix for steps' mistakes](bug-nodes-type-errors-end-runs.md).

**How it showed.** The first of two steps under `Promise.all` read a field of `undefined`. The run failed, where the same step alone left it stuck.

**Cause.** The node saves a step's mistake at the function's next call, which it takes as a sign that the function has caught the error. The second step was already in line, and reached the node before the function's failure did.

**Fix.** After a call has failed, the guest lets the event loop turn once before the next call. A function that the error ends has ended by then.

**Cost.** One turn for each failed call. A call in a `finally` block still counts as going on, as the manual says, so the run then fails.

**Test.** `typoInTheFirst` in `TestHowRunsEndInAGuest`.
