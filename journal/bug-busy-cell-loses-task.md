# B9: A rollout lost the tasks of busy cells

**Found by** an independent tester (a model).

**How it showed.** 6 to 14 of 60 tasks got `ErrTaskLost`, within their grace.

**Cause.** A heartbeat was a transaction in the cell, so the rule measured how busy that was.

**Fix.** The holder notes each message's arrival in memory. A task's news is never refused for a busy cell. The options are in
[task-heartbeats.md](task-heartbeats.md).

**Test.** `TestNoTaskIsLostWithinItsGraceHoweverBusyItsCell` in `internal/node/tasks`.
