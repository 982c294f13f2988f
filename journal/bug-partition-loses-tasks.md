# A partition between two nodes lost the tasks of moved cells

**Found by** an independent tester of the storage core (a model), from a lead.

**How it showed.** A host was drained while 20 tasks ran, and could then not reach the cells' new host for 15 s. All 20 got `ErrTaskLost` within their grace, and their results were dropped.

**Cause.** A holder took 10 s of silence for the death of the task's node, with no second witness.

**Fix.** A task's timer names its node. A holder lists such nodes in its reports, and the controller's next question says which of them have just reported tasks.
While one is vouched for, its task may be silent for `limits.grace` and one parcel's time. A death is noticed as soon as before.

| option | verdict |
| --- | --- |
| Always wait for the whole grace | A crash would be noticed after up to an hour. |
| Watch the node's log in the store | A retired node has closed its log. |
| Send every holder all nodes that have tasks | That is a thousand names in each question of a large fleet. |
| Put the node's name in the task's record | Earlier versions take a record with more fields for a lost task. A timer's name means nothing to them. |

**Cost.** One more field in reports and in their orders, which earlier versions ignore. If a task's record outlives the task, as in an imported export, while its node runs other tasks,
`ErrTaskLost` comes three minutes later by default.

**What remains.** The task is still lost if the controller cannot reach both nodes meanwhile, or if either was built with fa2ef7c.

**Tests.** `TestACellWaitsForATaskWhoseNodeIsOnlyCutOff` in `internal/node/tasks`, and `TestOnlyNodesThatHaveJustReportedTasksAreVouchedFor` in `internal/controller/observe`.
