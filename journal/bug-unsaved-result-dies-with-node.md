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
It waits for one round of its cell's requests, and for one write. A long one also waits while untaken results fill an eighth of the cell. Two ways to shorten that were weighed, and neither was built:

- **Save a waiting result in an object of its own.** That trades the wait for the cell for another write, and leaves the gap. It puts users' data outside their cell, where each purge, backup, restore and quota would have to find it.
- **Put results before the cell's requests.** A burst of tasks would then hold up users, to narrow a gap that only a crash opens.

Neither would change what an app must do about `ErrTaskLost`.

**K4.9** needs a process of Node.js for each cell with a task, which a node's memory does not allow for many. No fix was tried.

**Tests:** `TestAResultThatDiesWithItsNodeIsReportedAsLostOnce`, and `TestK4_9ATaskThatKillsItsProcessLosesNoOther`, which is expected to fail.
