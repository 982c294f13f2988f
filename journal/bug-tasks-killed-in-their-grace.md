# SERVE13: Tasks were killed within their grace

**Found by** two independent testers (models).

**How it showed.** After a deploy, the leader could not call one host's nodes for 13 s, and 3 of 12 tasks got `ErrTaskLost`. With the chart's defaults, an eviction ended a task of 100 s.

**Cause.** The leader gave a retired node 10 s of silence, and an emptied one 2.5 s, and then had its host kill it. [The earlier mend](bug-partition-loses-tasks.md) covered only a host that is silent too.
And a supervisor drained for 90 s, where the default grace is 120 s.

**Fix.** While its host answers, a retired node that last had tasks gets its release's grace before those 10 s. An emptied node with tasks that falls silent is retired, and not given up. Neither counts against the surge,
and either still yields when its host's room is needed. The drain's timeout is 210 s, in the chart and in `--drain-timeout`.

**Tests.** `TestASilentNodesTasksGetTheirGrace` in `internal/controller/plan`, and `TestAStoppingSupervisorOutlastsItsTasksGrace` in `test/kubernetes`. Both failed before.

**Cost.** A supervisor whose cells have nowhere to go takes two minutes longer to stop.
The chart cannot see fleets' files, so whoever raises `limits.grace` must raise the timeout too.

**Caused by the fix (SERVE26).** An independent tester of the fix (a model) paused an emptied node in mid-rollout. The 17 tasks that it checked had ended after 20 s, and the rollout still waited at 50 s. That was one run, without a control.

**Its fix.** The leader cannot tell a node that hangs from one that only it has lost, but the tasks' cells can. A holder now reports the nodes whose tasks it has just given up, since neither a heartbeat, the leader nor the store
showed them alive. That ends the grace, unless the node answers the leader again.

Two other witnesses would not do. A holder lists a node in `TaskNodes` for five minutes after its last task. And the supervisor's roll call goes to the engine, which a retired node has closed.

**Tests.** `TestAHolderReportsATasksNodeAsDeadOnlyIfNothingShowsItAlive`, `TestANodesTasksCountAsLostFromAHoldersWordUntilItAnswers`, and a row of `TestASilentNodesTasksGetTheirGrace`, with a mutant.
In the tester's script the rollout now ends 17 s after the pause. That script could never pass, because it did not promote its second release. A copy that does had deployed again and drained the host after 20 s.

**Cost.** One more field in reports, which earlier versions ignore. The whole grace is still waited if the holders run an earlier library, or if the node hangs just after its last task has ended.

## After a change of leader

**How it showed.** An independent tester of the gate (a model) cut the old nodes off from callers after a deploy, and restarted the leader. The new one gave them up at once, and 20 of 20 tasks were lost. Version 0.4.0 loses them too.

**Cause.** The fix above knew of tasks only from the node's own report, and the new leader had none.

**Fix.** A node that has never reported may have tasks if a holder names it in `TaskNodes`. It is then retired, not given up, and gets its grace in the same way.

**Test.** `TestANewLeaderGivesGraceToASilentNodeThatAHolderNamesForItsTasks` failed without it. The tester's script now loses none of the 20.

**Cost.** The grace begins again with the new leader. A node that hangs within five minutes of its last task gets it needlessly.

**What is left (SERVE13).** A holder names a node only from its first check of a task, up to 5 s after the move. An independent tester of this fix (a model) changed the leader 1 s after a deploy, as the cut began, and all 20 tasks were lost. Each cell got `ErrTaskLost`.
To give the grace to every node that has never reported would hold a rollout for as long, after any change of leader beside a hung node. That was not built. The script is `lost/new_leader_at_once_ends_tasks.py` in `test/known`.
With two nodes it showed the bug in 1 of 5 runs. With one node, no rehearsal and an earlier cut, it showed it in 5 of 5, and its control lost no task.
