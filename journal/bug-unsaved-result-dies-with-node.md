# A task's result is lost with its node, or with its guest

**Found by** a review of the manual's stated limits. Both are still open.

**How it shows.** `OnResult` gets `ErrTaskLost` though the task has finished, if its node dies before the result is saved (K1.13). In TypeScript it also does if another cell's task kills the guest that they share (K4.9).

**Cause.** Until its cell has taken it, a result is only in the node's memory. And tasks share a process, and cannot run again.

**Why K1.13 has no full fix.** Work in another service and a write to the store cannot be one step, so a node can always die between them. To run the task again could do its work twice.
A result that waits for a busy cell could be saved apart from that. This would only shorten the time, and was not built. `ErrTaskLost` already means that the outcome is unknown.

**K4.9** needs a process of Node.js for each cell with a task, which a node's memory does not allow for many. No fix was tried.

**Tests:** `TestK1_13AFinishedTasksResultOutlivesItsNode` and `TestK4_9ATaskThatKillsItsProcessLosesNoOther`, which are expected to fail.
