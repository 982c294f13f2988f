# B10: A dead node's log was served without its lost end

**Found by** an independent tester (a model).

**How it showed.** The store lost the last slots, and the controllers restarted. 10 of 30 writes were served as the whole cell.

**Cause.** Only the last report to the present leader said how long the log had been.

**Fix.** Whoever writes the slots records how far they are saved. The options are in [lost-log-ends.md](lost-log-ends.md).

**Cost and limits.** Up to $9 a month for each busy node without a lane, and $13 for a lane. A loss of only the last 2 s can go unnoticed.

**Test.** `TestANewLeaderNoticesThatADeadNodesLastSlotsAreLost` in `test/faults`.
