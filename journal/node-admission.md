# Where an overloaded node keeps its queue

**Problem.** Past its capacity a node must refuse quickly, keep appending to its log, and still let a thousand
handlers wait for the store or for a slow service. A fixed limit on handlers cannot do both: a low one is used up by
those that wait, and a high one leaves the queue in Go's scheduler. So the gate admits a few for each core, and more
only while the runtime reports fewer runnable goroutines than cores.

**What failed.** Each was found on a real cluster with a node of one core. The last three rows are six seconds of
open-loop requests to 500 cells, whose handler hashes 1 MiB, at about three times capacity, on a busy machine.

| version | result |
| --- | --- |
| 16 for each core, first come first served (71038b1) | `sluice bench one-node`: p50 1.1 s but p99 17 s. Our reading was that a hot cell, which sends one job at a time, got one turn for each wait at the gate. |
| in order of arrival at the node (25baf42) | The longest wait was still 9.5 s, and nothing was refused. Timing each phase showed a mean of a few ms at the gate, and 5,000 runnable goroutines: Go ran each transaction to its end before the next request reached the gate, which so never filled. |
| the same, and every eighth transaction yields | No 503. The log stood still, and the controller replaced four nodes in 14 s. |
| 2 for each core | Still fenced. A woken goroutine runs next, so the chain of admitted transactions passed the log's goroutines. |
| **and a transaction yields after its wait; refusal comes before the cell's queue** | No node lost. Refusals took 10 ms at p50 and 39 ms at most; the rest were answered in 2.1 s at p50 and 6.4 s at most. |

The wrong guess was that a semaphore in front of the handlers is where requests queue. On a busy core they queue
before they reach it. `TestBacklogDoesNotStarveTheLog` fails on the second version.

Refusal starts once waiters are a second old, so at three times capacity the queue by then holds about three seconds
of work. An estimate from the queue's length would cut that, but could refuse during the burst that follows a failover.
It was not built.

## A cell that kills its node

A gateway cannot tell which of the requests in flight killed a node, and would blame all their cells. Marking each
attempt in the store first would cost a round trip. A node instead keeps the hashes of the cells whose handlers are
running in a shared file mapping, which its replacement on the same host reads. That covers timers too. It reached no
replacement on another host [until later](bug-cell-kills-nodes-on-other-hosts.md). A cut file made the mapping fault and killed a healthy node, so a fault now only
gives up the file.

A strike for the cell alone had two faults. A socket's message comes again for two minutes, and one whose handler exited
killed five nodes in that time. And a busy cell was suspended after any two kills from outside. Passing on how the process
ended was rejected: the kernel ends a node that takes all memory with the same signal as an operator. The file now names
the event too (850d770). The same socket event at two deaths fails, so it kills two nodes. An event that runs again without
harm takes its strike back.

## The backlog after a failover

At full size a failover ended in 108 refusals. A small fleet did the same, with 111:
`sluice bench failover --nodes 2 --hosts 2 --limits '{cores: 1}' --cells 30000 --rate 6000 --settle 3s --warmup 3s --steps seed,pause-node`.
Gateways send all that they held at once, and the taker is then over a second behind. Retrying those refusals at the gateway
was not built, since new requests meet the same backlog. A held request now says so, and its node bears a backlog of 5 s
for the next 15 s (d1b57cb). The same command then refused none. That is one run each, on a busy machine.

## A line that made collection a pause

`GODEBUG=gctrace=1` on a node of one core showed marks of about 200 ms in which the heap grew by 4 MB, where requests
allocate 190 MB a second. Over half of each was assists. Go charges a goroutine's first allocation in a mark with at least 64 KiB of
scanning, so each request that joined the gate's line paid for far more than it used, which lengthened the line.

The rows are `sluice bench one-node --steps seed,steady --rate 7000 --hold 15s --settle 20s`, in pairs at the same time on a busy machine.

| version | p99.9, ms | p99, ms |
| --- | --- | --- |
| half as many live objects (eedd60e) | 587, 1,254, 824 | 349, 792, 471 |
| **and new requests wait in a lobby before they allocate** (f1b4ad2) | 378, 439, 382 | 312, 359, 312 |

The wrong guess was that fewer objects would shorten the mark. It took 125 to 190 ms of processor with them halved, and about 150 ms
before, so that change was taken out again (15f17a5). The lobby at first held up refusals too, by 270 ms, and is now skipped once the line is old.

It adds no capacity. On an otherwise idle machine with a slower core, 696daa5 and f1b4ad2 alternated three times at 10,000 requests/s.
Neither kept up: they answered 7,411 to 9,089 and 7,397 to 9,583 a second. The profile is flat.

## Budgets that added up to more than the limit

With eight bodies of 64 MiB at once, `TestAHotHugeOrStuckCellStarvesNobody -long` saw a node use 2,617 MiB of its 2,048 on a busy machine (a3966fb).
It had passed eight times before, at up to 1,964 MiB, and that margin was wrongly taken for a bound. Heap profiles at the peak showed a live heap of up to
1,427 MiB, too close to Go's soft limit of 1,536 for the collector to keep up: 350 to 470 MB of cache, 200 to 320 of tail, and up to 256 of packs being built.

Each had a budget, but none knew of the others. The cache is the one that can be dropped, so it now yields twice the tail that checkpoints have fallen behind.
Packs are built within `CheckpointBytes` in all, in a buffer that is sized once. In nine runs, three at a time, the live heap was at most 1,162 MiB and
the process 1,839 to 1,921. Lowering the tail's limit would refuse more writes, and was not tried.

## Seven layers, and four rules

A request passed a lobby, a test for being behind, a budget, its cell's queue, the lanes, the gate and the suspensions. Three failures above had no test: the gate that
never filled, the refusal that waited, and the collection that became a pause. They got one, and then each heuristic was removed in turn from 5765cda and the node's tests were run.
Fourteen removals went unnoticed. For each we tried to build the failure that it should prevent.

| went | because |
| --- | --- |
| the gate's second list, for jobs that had waited for their cell | one list in order of arrival does the same |
| "over four times `few` of those are old, first and last", and the age of the other list | the lobby now holds the backlog, and its oldest request alone says that the node is behind |
| the lobby's limit of 250 ms, and skipping it once the line is old | a request is refused before the lobby. A limit of 2 s in its place was missed by no test: those ahead time out |
| refusing timers, tasks and operators' jobs when behind | they wait their turn, and time out like any job |
| remembering whether the cores were busy | one test for room is asked on entering, on leaving and at each tick |
| two counts of how many leave the lobby | each that leaves calls the next, while the line is short |
| always letting a second request into a cell's queue | the queue's limit is over a body's, so the first always fits |

| was needed, and now has a test | without it |
| --- | --- |
| the lobby | 10 to 14 requests were served during a mark of a million objects. With it, 1,957 to 3,731 |
| the yield after a wait; that of every eighth job | a goroutine that was ready waited for 49 to 54 handlers; for 129 to 211. With both, 14 |
| admitting one job every 50 ms regardless | two handlers that spin keep every cell out of a node of one core |
| looking for an idle core on entering | while two handlers sleep, each request waits for a tick |
| ignoring a fast cell's pace after a failover | a hot cell's held requests make it refuse new ones |
| the lanes, and the lower limit for large requests | all large bodies run or wait at once, which took a node over its memory (4b8ff38, 0711f84) |
| the 10 s limit on a wait for a cell, and stopping a node with very many abandoned handlers | both are unbounded |

The wrong guess was that the lobby would go: it looked like tuning, and has the largest effect of all. `TestBacklogDoesNotStarveTheLog` allowed 200 handlers, and once the
lobby held the backlog it passed without either yield. It now allows 33. At a load of 180 on 32 cores it once passed without the eighth job's yield even so.

Two faults were designed out before the new lobby ran, and each has a test. If it called requests only while the line was short, tasks could keep them out for good, so it counts only
the jobs that came earlier. If only a leaving job called one, a flood for a stuck cell would hold up everybody behind it.

One cell's queue could hold all the memory for large requests. It now gets half. The rules and their timings are in `internal/node/overload.go`.
`one-node` has not been run on this gate.
