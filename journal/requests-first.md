# Requests come before a node's other work

## Problem

Timers, mail and restores stood in the same queues as requests. A burst of timers put one job for each cell at the gate, where each held its cell's turn, and requests
were refused once that line was a second old. A burst of mail filled its recipient's queue, and reads were refused by its length. Timers that waited for a slow
service could take every place at the gate.

## Options

| option | for | against |
| --- | --- | --- |
| A priority in the gate's line | the least change | a timer waits there with its cell's turn, so a request for that cell waits behind the whole burst |
| The same, and a request lends its priority to the job before it | no such wait | each request then brings 20 ms of timer with it, and requests are refused again |
| Strict priority | simple | a node that requests keep full would fire no timer |
| A fixed share for each class | simple | it wastes time when there are no requests, or refuses them when they need more than theirs |
| **Other work waits before it takes its turn, and has a floor** | it fills what requests leave | one more queue |

Only the last was built. In a cell no share is needed. Other work has a queue of its own, and only its first job joins the requests. So it gets one turn for each round of
them, which is all the idle time and little of a full cell's.

For the node, one job for each core may be active, which is half of what the gate lets compute. More may be while a core is idle, since jobs that wait for a service use none.
While requests wait at the gate, each job is followed by a rest of seven times its length. An eighth was chosen and not tuned: requests can then use seven eighths of a node.

## Results

Each row has one node in the test's own process, with one core and the store in memory. Requests come at a steady rate whatever their answers. The machine was busy, so only counts are given.

| | before | after |
| --- | --- | --- |
| 6,000 timers that compute for 20 ms fall due together. Of 10,000 writes to other cells in 100 s, refused | 8,587 | 0 |
| timers fired meanwhile | 4,499 | 4,489 |
| 2,000 cells mail one, whose `OnMail` sleeps for 5 ms. Of 800 reads of it in 16 s, refused, in two runs | 351, 260 | 0, 0 |
| letters taken meanwhile | 2,000 | 2,000 |

The tests in `sched/classes_test.go` run smaller forms on a fake clock, where a sleep stands for computing.

| | before | after |
| --- | --- | --- |
| 400 timers, and 450 requests for other cells: refused, and the longest wait | 115, 2.0 s | 0, 10 ms |
| the same, for the timers' own cells | 106, 2.4 s | 0, 10 ms |
| 400 letters of 25 ms, and 300 reads | 121, 10 s | 0, 25 ms |
| timers that wait for 30 s, and 65 requests | 19, 11 s | 0 |
| requests overload a gate of two places: the timers' part of one | 0.80 | 0.10 |

A backfill and a restore were tried on real processes, with nodes of one core on a busy machine: `go test ./test/e2e -run 'BackfillOfMany|RestoringABackupInto' -large-mb 400`.
Tiny cells get writes meanwhile. Neither test has been run on the node before this scheduler.

| | tiny cells' writes that failed |
| --- | --- |
| 400 cells of 2.5 MB on four nodes are backfilled, and 50 of them a second get their first request | 0, in one run |
| the same, but all 400 get it at once | 1,090 and 1,854, in two runs |
| a backup of 200 such cells is restored into one node | 0, in one run |

So a burst of first requests still crowded out other cells, since their migrations stood at the gate as requests. [That is mended](bug-backfill-refuses-other-cells.md).

## What failed

**The backlog first ordered jobs by when they reached it.** No read was refused, but only 1,334 of the 2,000 letters were taken. The recipient's next letter went to the back each
time, behind the senders' own transactions. The gate had taught the same lesson. A job now keeps the place of its arrival at the node.

**A task's news was first counted as work that is due.** On one core, a cell that requests overloaded then lost a task within its grace. That news is only in the memory of a node that is
about to exit, so it cannot wait as a timer can. It counts as a request, as before.

**The backlog first had one line, and a burst of timers stopped all mail.** The timers' loop keeps 128 jobs in the backlog. A letter waits there twice, in its sender and in its recipient,
and may not begin over 30 s after it left. So once a timer took about an eighth of a second on one core, each try came too late. Fewer timers in the line would have let a burst of mail stop them instead.
Timers now have a line of their own. The line that has had less time goes next, and neither owes the other over a second.

**A job waited for the processor twice.** After the backlog it queued at the gate behind requests, with its cell's turn. That wait counted as its running time, and earned a rest of seven times as long.
The first test missed this, since the jobs of a burst are all old and so go first at the gate. A cell's next timer or letter is new. A job that has been called now goes first whatever its age.

**The receipt for a task's result waited in the backlog**, since the result's timer was fired before it was sent. The retired node that ran the task could not exit meanwhile.

The tests in `sched/fairness_test.go` show the first two, on the fake clock with one place for such work.

| | before | after |
| --- | --- | --- |
| a letter sent during 300 timers of 400 ms | 119 s, after the last timer | within 2 s |
| a timer that falls due during 200 letters of 100 ms | not within 0.5 s | within 0.5 s |
| requests overload the node: the part of a place that one cell's timers get | 0.018 | 0.120 |

## What is left

The backlog cannot tell a job that computes from one that waits for a service. While requests wait at the gate, one such job for each core therefore holds up all other work that is no request, for at most a handler's time.
Letting more in would give the processor to jobs that do compute. A cell's own work stays in order, so its letters wait for a timer of its own that is in the backlog.

The restore, the migration job and the rehearsal still pace themselves as well, since the backlog knows nothing of the store or the host. The retry loops of shrinking, purges, surveys and
sockets are still their own. A commit that blocks, as a large one does, counts as active, so other such work goes on meanwhile only while a core is idle. A light migration that a request sets off is part of that request.

Waits in the backlog are not in a node's `QueueTime`. So a burst of timers shows to the autoscaler only as processor time, which is enough to grow the fleet if the timers compute. What the extra queues cost in mail a second has not been measured.
