# N33: A hot cell made its neighbours' long requests fail

**Found by** an independent tester of the storage core (a model), from a lead. One of 10,000 cells was hot, and its range's other cells had handlers of 25 s. 48 of 228 requests got 503.

**Cause.** A split ended the range's tenure, which abandons every running handler. The request ran again under its first deadline, and the next split came 20 s later.

**Fix.** A request's transaction goes on in its cell's half, which has the same cells in memory. It still shows the first tenure, so tasks, sockets and copies see a split that came just after the commit.
The test is `TestARequestOutlastsSplitsButNotAMove`. On real processes, none of 258 requests then failed.

| option | why not |
| --- | --- |
| Answer that the cell has moved, so that the gateway begins anew | The next split would throw the handler away again. |
| Wait for running handlers | A hot range always has one. |

**What that left.** Timers, mail and sockets' messages still ran again after a split. So did a request that was reading its cell, or committing, at that very moment.
A tester of the fix (a model) showed that the second matters: of 8 requests that scanned a 20 MB cell for 25 s, 7 failed, and three had no answer after 80 s.

**The second fix.** The kernel no longer has to tell a transaction of the split. The engine follows the halves whenever a transaction takes its range's lock, for every kind of work.
A split still ends the upload of a large commit, so the kernel commits that change again, without running the handler. The tests are `TestATransactionReadsAndCommitsThroughSplits`,
`TestATimerOutlastsASplit` and, on real processes, `TestALongReadOutlastsItsRangesSplits`.
