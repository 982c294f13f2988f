# A preview's lost node was recovered without end

**Found by** `TestRandomFaults`, once, in CI. Three idle nodes of a preview were left over, and the leader was ordering the recovery of one lost node's only range every 23 ms.

**Cause.** When a fleet fell asleep, the leader threw away its ledger of who holds each range, and began a new one. But each node has its own side of that ledger, which stayed. A node that was
taken for a holder at that moment stayed one for good: the new ledger did not name it, so nothing could take the range from it. If the preview woke before the node was forgotten, the node was a lost holder.
Each recovery found that the lease named another, and succeeded, and the next plan ordered it again.

A node can be a holder then because the record is swapped after the plan. A slow read of the lease, or a report after a late order, can come in between.

**Fix.** There is one ledger for a fleet's life. Falling asleep only doubts the ranges that no live node serves, which clears both sides. It costs nothing.

**Test.** `TestANodeThatHeldARangeAsItsFleetFellAsleepIsRecoveredOnce`. The cause was found by reading, and the CI run itself was not reproduced.

**A wrong guess.** [The shorter takeover](one-swap-after-the-lease.md) was suspected. The pace rules it out: a recovery that fails is repeated after 250 ms or more, and one that succeeds has the lease
read again after 250 ms. Only a ledger that disagrees with its nodes can go faster, and only this one line could make it so.
