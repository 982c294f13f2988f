# K2.1: Stale reads after a pause of two machines

**Found by** reading, in the work on [a gateway beside its node](a-gateway-beside-its-node.md) (a model). No machine was really paused. [Strict reads](strict-reads.md) has the outcome.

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

**The second attempt** kept the lease, and had each request that writes nothing also wait for a GET of the node's record, begun after the request and shared by all who waited.
A fencer marks that record first, so the fenced node answered no read. Writes were as fast as before, but reads were not. The times are simulated.

| store | reads | failed requests as the store turned slow |
| --- | --- | --- |
| prompt | 26 ms | |
| 2 s a call | 4.0 s, and 8.1 s at first | none |
| 5 s a call | 10 s, and 15 s at first | 53 with 3 nodes, 46 with 6 |

`TestAStoreThatTurnsSlowOnlySlowsRequests` and `TestAnIdleNodesReadsDoNotWaitOnAnyStore` failed in every case, so it was undone too.

**No fix can pass those tests.** By the argument above, a read that is never stale waits for a call to the store that began after it. That takes 2 s on a store of 2 s a call, where the first test allows 0.1 s.
The second allows 10 ms on any store. So a fix must withdraw the promise that reads do not wait for the store.

**Test.** `TestK2_1AFencedNodeWhoseClocksStoodStillAnswersReads`.
