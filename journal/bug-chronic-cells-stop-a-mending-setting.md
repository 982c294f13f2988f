# N4: A setting that mended a bad one was judged bad, among cells that had always failed

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** A fifth of the cells had always failed one route. A bad setting was unset, every write worked again, and the fix was judged bad: "1498 of 9052 requests failed, against 20.2% before".

**Cause.** A node excuses the cells that came to it failing. After a release of the same program has looked bad, those may be its victims, so the [probation](bug-two-settings-hide-a-program.md) counts them.
It counted them only on the new side. The limit still came from the old release's fair sample, which leaves them out.

**Fix.** Where such cells count, the limit is at least the old release's rate with no cell left out. That is taken at its worst: over its nodes' lives, since the deploy, and in its last calls.
The baseline now saves the rate since the deploy, because a cell that broke yesterday hardly shows over a month, and the last node to move may have none. They also count only once
the release has every cell, since two such cells among a canary's four would look like a fault.

Nodes could hand on which cells came to the *program* failing. That would be exact, but apps that are built with fa2ef7c would not do it.

**Cost.** In such a fleet, a program that breaks a few more cells just before its settings change must exceed the old rate by `errorRate` to be noticed.

**Test:** `TestCellsThatFailedTheOlderBaselineTooAreNoVerdict`.
