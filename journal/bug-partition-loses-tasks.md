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

## When the controller is cut off too

The task was still lost if the controller could not reach one of the two nodes. On real processes, 10 of 10 were, either way round, in a partition of 25 s.

**Cause.** The controller was the only second witness. It also gave up a retired node that was silent for 10 s, and stopped it when its host came back.

**Fix.** The store is a witness too. A node whose task's heartbeats get no answer for 2.5 s changes one object that often (`heartbeat/beacon.go`). Before a holder gives a task up, it reads that
object, and waits if it has changed within 10 s or cannot be read. The controller still gives a silent node up, but does not hold that against one that had retired and returns.

| option | verdict |
| --- | --- |
| Wait unless the controller knows that the node has exited | The loss of a whole host would be noticed only when the grace is over. |
| Signal for as long as a node has moved tasks | Every rollout with tasks would pay for the writes, and every death would be noticed later. |
| Have the controller wait for a silent node until its grace is over | A lost host would hold up the end of a rollout, and every purge, for up to an hour. |

**Cost.** A read of the store before a task is given up, and an object of 26 bytes for each node that has signalled, which stays. The death of such a node is noticed up to 15 s later.

**Limits.** A node that reaches neither its task's cell, nor the controller, nor the store cannot be told from a dead one. A node of fa2ef7c neither signals nor looks.

**Tests.** `TestACellWaitsForATaskWhoseNodeIsOnlyCutOff` in `internal/node/tasks`. `TestOnlyNodesThatHaveJustReportedTasksAreVouchedFor` and
`TestANodeThatWasGivenUpWhileItWaitedForItsTasksIsNotStoppedWhenItReturns` in `internal/controller/observe`.
