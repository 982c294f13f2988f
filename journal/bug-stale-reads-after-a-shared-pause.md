# K2.1: Stale reads after a pause of two machines

**Found by** reading, in the work on [a gateway beside its node](a-gateway-beside-its-node.md) (a model). No machine was really paused. It is still open.

**Cause.** A node answers reads on a lease that it measures by its own clocks. If they stand still, and so do those of all whom a request meets, nothing shows that the lease has run out.

**The bound is 8 s.** For a while the manual said 12 s. That is the longest lease that a fencer waits for. Reads also end 8 s after the last check of the store began, and no check passes once the node is fenced.
The code had not changed. `TestEvenTheLongestLeaseAnswersReadsForOnlyEightSeconds` now holds it to that.

**Why a fix must ask the store in every read.** A node is replaced by writes to the store, from machines that may all be new. Take a read that asks some machines, but not the store, and pause just those. They wake in the very state that they would have had with no pause, and so give the same answer.
More pings only change which machines must pause together.

**The attempt.** With the lease taken out, every read waited for a new batch. The times are simulated.

| store | with the lease | without it |
| --- | --- | --- |
| prompt | a read waits for no call | a read took 23 ms |
| 2 s a call, 3 nodes | reads within 0.1 s, writes within 5 s | reads 4.0 s, writes 8.1 s |
| 5 s a call, 3 nodes | no request fails | reads 10 s, writes 15 s, and 555 requests failed |

Nine tests of the simulation failed, among them `TestAStoreThatTurnsSlowOnlySlowsRequests`. A slow store is an ordinary fault, and failing requests there is the worse bug, so the change was undone.

**Not tried.** A shared GET of the node's record, for requests that write nothing, would spare the writes. Reads would still wait for the store, which `TestAnIdleNodesReadsDoNotWaitOnAnyStore` and the limit of 0.1 s above forbid.

**Test.** `TestK2_1AFencedNodeWhoseClocksStoodStillAnswersReads`.
