# N37: Lost nodes' cells do not come back on a store that queues only writes

**Found by** an independent tester of the recovery's pace (a model).

**How it showed.** A proxy let 15 writes a second through, and all reads. Two of three nodes were killed. The queue grew to 28 s and stayed at 15 s, and cells were unserved after 180 s. At 30 writes a second they took 31 s.
The build before that day's change of the pace did the same. There was one run of each.

**Cause.** Prompt reads kept the pace high, so the writes were all sent at once. They stood in the queue for longer than an attempt was given, and were sent again and again.

**Fix.** Writes have a window of their own, and [a call that stands in a queue is not repeated](a-gauge-of-the-store.md).

**Tests.** `TestLostNodesCellsComeBackOnAStoreWithAQueue`, and on real processes `TestCellsComeBackOnAStoreWithAQueue`.
