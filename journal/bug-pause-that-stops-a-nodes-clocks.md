# J5: A pause that stops all of a node's clocks allows stale reads

**Found by** reading [the entry on suspension](suspension.md), which left it open. It is still open. No machine was really paused.

**Cause.** A read lease is measured on the node's clock. If a hypervisor stops every clock, the node wakes inside a lease that ran out long ago.

**What was built, and taken out.** A gateway sent a reading of its own clock ahead of its requests, at most every 40 ms. If that had gained 40 ms on the node's, the node dropped its read lease until a new batch was saved.
A new link has nothing to compare with, and a long pause always ends the old one, so a new link dropped the lease too. Its own tests passed.

But reads over a new link, or one that had stalled for a moment, then needed the store. `TestPipelinedMessagesArriveOnceAndInOrder`, which stalls the store just after a rollout, failed in 4 of 4 runs. And it was no whole fix: a gateway that
is paused together with the node sees no gap, and an operator's commands carry no reading.

**What is left to try.** A node could compare by sender and not by link, and shorten the lease by the gap. That spares new links, and misses a gateway's first request to a node. Only a round trip to the store for each read covers every case.
A request's expiry already has the gateway's idea of the node's clock, but mixed with the request's age, which hides a pause.
