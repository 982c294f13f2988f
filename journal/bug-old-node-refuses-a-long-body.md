# CORE1: An old node answered 413 for a cell that it had given away

**Found by** a tester (a model), on real processes. Release 2 raised `limits.body`, and stood at a stage. A gateway with a stale table took an upload of 6 MiB to the cell's old node, which answered 413 as release 1. That is final, so the gateway never looked for the holder.

**Cause.** The refusal by size checked only that the request was addressed to this node. It was the one answer that showed a release without a proof that the node held the cell.

**Fix.** It takes its stamp from `StampHeld`, as a rejection by `Admit` does. It may come before the link has settled a doubt about a pause, so it never uses the read lease. A socket's long message takes the same path.

**Cost.** A 413 from a node takes as long as a write. Most come from the gateway.

**Test.** `TestFailuresAreUndoneAndCounted` asks the giver after a rollout.
