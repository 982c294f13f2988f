# A task's result is lost with its node, or with its guest

**Found by** a review of the manual's stated limits. K1.13 is a limit, and K4.9 is open.

**How it shows.** `OnResult` gets `ErrTaskLost` though the task has finished, if its node dies before the result is saved (K1.13). In TypeScript it also does if another cell's task kills the guest that they share (K4.9).

**Cause.** Until its cell has taken it, a result is only in the node's memory. And tasks share a process, and cannot run again.

**Why K1.13 has no fix.** Take two histories. In one, the node dies just before the task's request leaves for the other service. In the other, it dies just after the answer came, before its next write to the store.
The store is the only thing that outlives the node, and has the same bytes in both: the task was started. So the cell's next holder must do the same in both. It can:

- run the task again, which does the second history's work twice;
- report a result, which it does not have;
- say that the outcome is unknown.

Only the last is right in both, and that is `ErrTaskLost`. A note before or after the request only moves the gap, since the note and the request are still two steps. Only the other service knows, so the app must ask it, with the same idempotency key.

**How narrow the gap is.** A result is saved in a transaction that runs none of the app's code, so a slow or failing `OnResult` does not hold it up. It is never refused for a full queue, and a node that retires waits for it.
A long one waits while untaken results fill an eighth of the cell, and any waits behind progress that came before it, which must keep its order.

**A second reader** (a model) checked the proof, which holds, and found that the gap could still be narrowed. A result waited for a whole round of its cell's requests. We had rejected putting it first, lest a burst of tasks hold up users.
But the scheduler already had a way in for brief work, which gets the next turn after half a second, and a cell's news never keeps the turn for longer than it has waited. A result now takes that way. Progress runs the app's code, and still does not.

On the simulated clock, 20 cells each had one task, and a minute of requests that take 3 s. The table has the time from a task's end to its result's commit.

| requests ask for so much of the cell's time | median and worst before, s | after, s | handlers run, before and after |
| --- | --- | --- | --- |
| 60% | 1.3, 8.5 | 0.6, 3.2 | 280, 280 |
| 90% | 6.2, 11.8 | 2.0, 3.2 | 358, 357 |
| 300% | 11.0, 11.0 | 2.0, 2.0 | 427, 420 |

What is left is half a second, the handler that is running, and one write. **Saving a waiting result in an object of its own** would spare only the first two, and was not built. It would put users' data outside their cell,
where each purge, backup, restore and quota would have to find it, and would not change what an app must do about `ErrTaskLost`.

**K4.9** needs a process of Node.js for each cell with a task, which a node's memory does not allow for many. No fix was tried.

**Tests:** `TestAResultThatDiesWithItsNodeIsReportedAsLostOnce`, `TestAResultIsSavedBeforeTheRequestsThatWaitForItsCell`, and `TestK4_9ATaskThatKillsItsProcessLosesNoOther`, which is expected to fail.
