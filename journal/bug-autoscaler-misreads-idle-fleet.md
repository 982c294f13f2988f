# R16: An idle fleet grew to its maximum, and a shrink lost tasks

**Found by** an independent tester (a model).

**How it showed.** A program that loads 215 of its 256 MiB took the fleet to `nodes.max`. A shrink lost 31 of 40 long tasks.

**Cause.** The program's own memory counted as load that more nodes would share. A shrink did not look at tasks.

**Fix.** That memory is measured at the start, and left out. A shrink waits for running tasks. The options are in
[what-more-nodes-cannot-share.md](what-more-nodes-cannot-share.md).

**Tests.** `TestTheProgramsOwnMemoryIsNoLoad` in `internal/controller/autoscale`, `TestAShrinkWaitsForRunningTasks` in
`internal/controller/autoscale`.
