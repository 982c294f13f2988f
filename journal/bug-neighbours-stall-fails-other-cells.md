# A neighbour's brief stall failed other cells' requests

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** An `admit` with headers got 500. A handler that needed 18 s ran out of time. Requests got 503 while their cell's task was in `transact`.

**Cause.** Three costs of sharing a thread:

- `admit`'s header was written as soon as it came, so the event could not run again.
- A handler was undone after 14 s for a stall of 0.35 s, and ran again under the first run's timer.
- A task's transaction held its cell while it waited for its guest.

**Fix.** A header is written only with the answer's body or end. An event waits as long as it would lose, before it is undone. After half a second of a stall, a task's transaction gives its cell back, and runs again once the guest is free, up to eight times.

**Not taken.** A fresh timer for the second run, which would outlast the gateway's patience.

**What is left.** Beside an endless loop, a handler still loses the time that it had run, and now as much again. So one that needs over a third of `limits.handler` may run out of time there.
To stop the loop sooner would fail a sound handler that computes within its limit. `TestSERVE6ALongHandlerEndsBesideAnEndlessLoop` shows it.

**Tests:** `TestAnAdmitThatSetsHeadersRunsAgainBesideAStall`, `TestABriefStallDoesNotUndoALongWait`, `TestATasksTransactionGivesItsCellBackBesideAStall`.
