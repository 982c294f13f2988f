# Paced steps

## Problem

At full size [179 steps in a row took 10 s, while hosts were 62% idle](where-the-time-goes.md). Their work fits in about 1.2 s. On contended machines each step also waited for the slowest node, and a rollout took 45 to 54 s.

No fixed width mends that. On contended machines at full size, with no watch, the old `auto` had a p99.9 of 875 ms, 25% had 2 s, and 100% failed 2,723 requests.
A rollback by quarters had 342 to 746 ms on one quiet machine. So [a default that widened](a-default-step-that-widens.md) had been taken out once before. It had widened without looking at what users waited.

## The rule

Each giver reports how long its ranges were closed. The aim is 60 ms plus the least that the store has taken over the leader's calls. The next step is as wide as would meet the aim, if that time grows with the width.
It at most doubles or halves. It halves after a failed handoff, a node's lag or a doubt of the judge. The gate is unchanged: every node answers between any two steps.

| | begins at | narrowest | widest |
| --- | --- | --- | --- |
| a deploy | 0.5% | 0.5% | a tenth, one node of each host, and as many as have moved, once it has served `minRequests` |
| `--replace-hosts` | 0.5% | 0.5% | 0.5% |
| a rollback | a tenth | 0.5% | one of each host, but at least a tenth and at most a quarter |
| one from a release that is judged bad or cannot run | a quarter | a tenth | a quarter |
| one from a flood | every node | | |

Steps also widen between stages, as those of the old `auto` did. The next stage bounds them.

| choice | rivals |
| --- | --- |
| The median of a step's givers | The slowest, or a high quantile: a host that loses 60% of its time is in every wide step, and would keep all of them at one node. Not built. |
| The store's time from the leader's own calls | A prototype took twice the fastest step. A rollback begins wide, so an overloaded first step would excuse all that follow. |
| A slow step halves the width that it was allowed | The prototype halved the number that had moved. The slow host's successor is often the only one ready, which would take 18 to 1. |
| At most a tenth | The old `auto` stopped at 32 nodes. The steps of 5,000 nodes would be 156, each with a roll call of all. |
| No bound by requests served | The old `auto` moved one node for each `minRequests`, and we first kept that. Counts come only with polls, which quick steps outrun: 20 real nodes then took 19 or 20 steps. Failures come with each roll call. The simulated figures below still had that bound. |
| One node of each host | One host a step puts all the work on that host. Not built. |

**A flood** used to be any lag of a second in the last ten. A starved rollback then probably moved every node at once, with a p99.9 of 5.9 s where five others had at most 1.1.
It now needs a node's word that it is written more than it can save. Lag alone still does not hold a rollback, but narrows its steps.

## Successors

Wide steps use successors faster than they start. The old `auto` started 144 of 180 before the rehearsal. The prototype started one on a host at a time from the beginning,
and with a rehearsal on starved machines it took 62, 73 and 47 s against 52, 48 and 41. Its rehearsal probably waited for them.

So the first quarter starts as before. The rest start in the last 10 s of the last watch, or in the steps if there is none, one on a host at a time. A rollback starts two.
They start only beside their givers, on a host that has cores to spare, and a quarter of its memory and places free. Otherwise a full host would send them elsewhere, and cells would be copied for nothing.

Gateways used to greet every waiting successor each second. They now greet those of about the next four steps. One that is not ready holds no place in that line, and one that was not greeted gets no cells.

## In simulation

These are 180 nodes on 20 hosts, in simulated time, one run each, before [wills](wills.md). Processors cost nothing there, so it favours width. In the contended row each machine and store process takes no message
for a fifth of its time, in bursts of up to 120 ms, and one host for three fifths.

```sh
go test ./internal/sim -v -run 'MeasureSteps$' -step-nodes 180 -step-back
```

| the phase `steps` | 0.5%: steps, s | paced: steps, s | a paced rollback, s in all |
| --- | --- | --- | --- |
| default settings | | 14, 0.65 | 1.0 |
| no watch | 179, 5.9 | 25, 1.05 | 1.0 |
| contended | 179, 21.6 | 14, 2.1 | 2.1 and 2.6 |
| one host 80 ms away | | 14, 3.0 | 4.3 |
| a store of 100 ms | | 17, 2.8 | 3.3 |

With no watch the steps wait for starts, so those in the watch gain 0.4 s here. With 1,000 nodes the steps take 0.89 s. Where each handoff of a step adds 18 ms to the others' appends, steps stay at four nodes or fewer.

**A store that throttles is seen late.** With 60 nodes that wrote packs, and a third of S3's limits, paced steps took 7.7 s against 8.2, and the longest wait was 656 ms against 360.
A bucket takes a second's writes at once, so the first wide steps look cheap, and their packs come after their marks. Nodes' counts of throttled calls could narrow steps sooner. That was not built, since wills remove those writes.

## What it costs

Each node of a release began to fail every request once it had had cells for some time. The watch was 10 s. `-run MeasureALateFault -step-nodes 180` gives the release's share of the cells at its verdict:

| the fault shows after | 0.5% | paced |
| --- | --- | --- |
| 9 s | 0.8% | 0.8% |
| 10 s | 1.2% | 4.3% |
| 11, 12, 15 or 20 s | 100% | 100% |

We had expected narrow steps to stop the faults of 11 to 15 s part of the way. They did not. By our reading, the failing canary is soon under 5% of the release's requests, since each later node is still young.
A fault that shows on all nodes at one moment is different, and was not measured: it finds every cell moved from 11 s on, where narrow steps took until 16 s. A stage bounds both.

## The leader's work

A plan looks at every node, and each start, copy and exit asked for one. So the work grew with the square of the fleet, however few the steps. Now a fleet of over 64 nodes has its news planned on in batches, up to 50 ms apart.
The end of a step, and the last answer after it, are planned on at once. These are seconds of processor in passes, from profiles of `MeasureSteps$/default` on a busy machine. They include the fleet's first start.

| nodes | 100 | 400 | 1,000 |
| --- | --- | --- | --- |
| before | | 12.1 | |
| paced, and in batches | 0.62 | 2.8 | 8.2 |

With paced steps alone, and a rollback added, 400 nodes took 22.3 s. Four searches in a plan also grew with the width of a step times the fleet, or with its square: for a spare to borrow, for a node's giver, its heir, and its tasks' holder.
`BenchmarkAPlanAmidWideSteps` took 1.6, 12 and 103 ms for 200, 1,000 and 5,000 nodes with only the heir's mended, and 2.0, 13 and 49 ms with all four, on the same busy machine.

No whole rollout of 5,000 nodes was simulated, since the simulation's own audits read every lease at each handoff. Two designs were not built. Counts that are kept up to date as reports come would make a plan cheaper than 10 µs a node,
but each would be a second copy of a rule. Supervisors that sum their nodes' reports would save part of the 3 s that 1,000 nodes' polls took under the lock, which is less than the passes take.

## The command

After a rollback the command counted the cells that the replaced release wrote to. That was about 0.5 s on one machine, and 1.2 to 2.15 s at full size. It now counts only in a fleet of up to 5,000 cells, or for `--json`, whose
`undo.cells` scripts may read. Otherwise it prints the command that counts. A short time limit was the rival, but the count would then come and go by chance.

Before the first step the command makes three calls, and one swap. A deploy's upload already compresses on eight cores, and the leader checks it as it arrives. Neither was changed.
