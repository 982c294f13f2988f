# Whose silence loses a task

**Problem.** A task whose cell had moved sent a heartbeat every 1.7 s, as a transaction that cleared a flag in its record. A timer set the flag every 5 s, and
lost the task if it was still set. Both stood in the cell's queue, where a heartbeat could be refused, or wait behind two slow handlers. So the rule measured
how busy the cell was, and not whether the task lived.

| option | verdict |
| --- | --- |
| Allow more missed checks. | Any number is too few for a busier cell, and each delays the news of a real crash. |
| Save the end of the grace in the record, and wait for it. | A crash in the grace would be noticed after up to an hour. |
| Have the holder ask the task's node. | Earlier nodes cannot answer, and theirs are the tasks in the rollout that brings this change. |
| **Note each message's arrival in the holder's memory.** | Chosen. The messages are unchanged, so it covers earlier senders too. |

A task counts as alive while one of its messages is unanswered, since it sends nothing more until then, and for 10 s after that. A refused message counts.
Nothing is saved, so a new holder listens for 5 s by itself. The saved flag had let one holder's miss count against the task at the next.
A heartbeat no longer writes.

## Alive is not delivered

A task that ends just inside its grace must still get its result through the same queue, and had 2 s for that. Each part of its progress queued anew,
so a cell with 3 s handlers took about one part for each handler. Now a task's news is never refused for a busy cell. It keeps its turn for as long as it
waited, up to a second, so an idle cell still alternates between parts and requests. A result that was ready in time gets 30 s more, unless the
controller stops the node first. Mail keeps the old way, since it is safe in its sender.

`TestNoTaskIsLostWithinItsGraceHoweverBusyItsCell`, in virtual time: 20 cells get 3 s handlers at random moments, and each has a task of 59 s. These are the
cells that lacked a part or the result, at loads of 60%, 90% and 300%. Each figure is of one run, and those that are not zero vary from run to run.

| grace | parts | before | the new rule | and the kept turn | and the 30 s |
| --- | --- | --- | --- | --- | --- |
| an hour | 0 | 0, 1, 8 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 60 s | 0 | 3, 8, 18 | 3, 5, 12 | 2, 4, 6 | 0, 0, 0 |
| 60 s | 58 | 3, 11, 20 | 5, 9, 19 | 3, 0, 8 | 0, 0, 0 |

The first test had only the grace of 60 s. Taking the changes out one at a time showed that it hardly measured the rule, so the first row was added.

That test failed beside other tests on one or two cores. The gate counts the whole process's runnable goroutines, so it saw no idle core, and admitted one job for each 50 ms
of virtual time. A gate on a fake clock now takes its cores for idle. A real node does slow down so, if two handlers sleep while work outside the gate fills its cores.

On real processes, with 60 cells at 90% for 40 s after the move, 19 tasks were lost before and none now, in one run of each
(`TestNoTaskIsLostInARolloutOfCellsThatSlowHandlersKeepBusy`).

An earlier node that holds the cell, as after a rollback, still applies its own rule.

A task's own node at first admitted each message as work of its own, before it looked where the cell was. So 10 s of overload there lost a healthy task
(`TestATaskOutlastsAnOverloadOfTheNodeThatItsCellHasLeft`). It now looks first, for mail too.

## A deleted cell's tasks

A task on its cell's node sent nothing, so it never learned of a deletion, and ran on with the user's data. A commit that overwrites a cell now has its tasks
send a heartbeat. The answer is 410 if the record is gone, which ends the task's context. Cancelling directly would be wrong for a restore, which may keep the record.
