# H10: Recovery on a store that takes 25 requests a second

It is still open. An independent tester of the storage core (a model) put a queue before the store, which works off each request even if its caller has left. Two of three nodes were killed, and their cells were still down after three minutes.

**Cause**, from one run's logs and from the source. The idle cluster fits: the queue is 0.1 s long. The two fencers then send the requests for 171 ranges at once, and the queue is 15 s long. An attempt at a record is given up after 5 s at most, however long
an outage has lasted, and is sent again. So from then on every swap and every heartbeat is sent over and over and none is heard, and the queue grows by a second in every four.

Nothing was built.

| option | why not yet |
| --- | --- |
| Let an attempt at a record wait ever longer | It ends the repeats, but after a long outage a node or a leader would then wait as long on a dead connection. |
| Begin a recovery with few requests under way, and raise that while they are answered promptly | That is the fix to try. It adds round trips to every failover, so it needs timing. |
