# One failed write ended a node's forwarded log

**Found by** an independent tester of the clients (a model). 0.4.0 has it too.

**How it showed.** The reader of a supervisor's output restarted, and one line came in the gap. No later line of that node was forwarded.

**Cause.** The forwarder took every error for final.

**Fix.** While the node runs, a batch that could not be written is tried again, with one warning for each outage. Once it has exited, a failure is still final, so that nothing waits for ever.

**Cost.** If a write fails halfway, its first lines come twice.

**Test:** `TestForwardingGoesOnOnceItsOutputIsBack`.
