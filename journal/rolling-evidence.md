# A step does not wait for the whole fleet

**This was taken out again**, since it [weakened a promise](bug-steps-on-older-reports.md).

## Problem

A step was an order, one append, an answer, and then a report from each of 180 nodes. [The trace](rollout-trace.md) put the round at 20 of a step's 64 ms on real machines.
The slowest host set the pace: with one host 80 ms away, a rollout took 27.8 s instead of 12.5. And the reports grew with the square of the fleet.

## Roofline

The controller must see its own last move, and a move is not made until the store has it. So a step is at least the order, the append and the answer: two round
trips and the store's time, 26 ms with round trips of 3 ms. That is 4.7 s for 180 steps. A step on a host that is 80 ms away pays that distance twice, so the nine nodes
of one such host add 1.45 s whatever is done, as long as one node moves at a time.

## The rule

[The manual](../docs/rollouts.md#why-a-step-waits) has it, and package `rolling` is all of it, as a pure function. Four points needed a reading:

- **An exit** cannot mean every exit, since an old node exits after each step. It is one that was not asked for, or a node that is given up. Only reports that were asked
  for after it count. An order of an earlier leader that turns up is treated alike, because its parties are unknown.
- **No report is bad** covers nodes that hold nothing, and those of a broken release, which the usual rule excuses.
- **Moved** counts each order that could move a node's ranges, whether or not it succeeded.
- **A stop is passed only by the usual rule**, and so is a second attempt at a step. While a drain or growth is ready, no step of the rollout overtakes it, or it would never get its round.

The simulation keeps its own account of what each controller has sent and heard (`sim/freshness.go`), and judges every step by either rule. Each row has a mutant, and a test that finds it.

## The three mechanisms

1. **The two nodes of a move report with its answer** (c77a96e). They are asked as the order is sent, and hold the question until they have done their part, for 125 ms at most.
   The report counts only if the order then succeeds. Putting the reports in the answer itself was not built. The heir's would have had to pass through the giver, which is another
   round trip between hosts, and either could have overtaken an ordinary report, though counts and evidence assume one question at a time.
2. **The others are asked while the mark is saved** (0514be7), and the rule lets their reports count.
3. **Evidence rolls** (2e38ef9). Each node is asked every 125 ms, at its own place in that period, and sooner once two thirds of its moves are used. A host's reports were not
   put together, nor made smaller: after this they are off the step's path, and 1,700 a second.

In simulated time, which has no cost for processors or connections. Round trips take 2.5 ms, and a report 3 ms more on average. Each figure is one run.

```sh
go test ./internal/sim -run MeasureSteps -v -args -step-nodes 180
```

| 180 nodes, no watch | s | one host 80 ms away | slow store | reports | MB, with questions | steps after a silent failure |
| --- | --- | --- | --- | --- | --- | --- |
| the usual rule alone | 8.5 | 23.0 | 26.4 | 33,961 | 22.6 | 0 in 28 of 40 tries, else 1 |
| with 1 | 8.5 | 23.0 | 26.4 | 34,031 | 22.6 | the same |
| with 2 | 5.0 | 6.6 | 23.1 | 33,615 | 22.7 | 8 or 9, in 12 tries |
| with 3 | 5.0 | 6.6 | 22.9 | 8,440 | 6.2 | 5 to 8, in 15 tries |

| 1,000 nodes, one a step | s | reports | MB |
| --- | --- | --- | --- |
| the usual rule alone | 51.3 | 1,012,531 | 651 |
| with all three | 26.3 | 219,791 | 157 |

With 1,000 nodes, 4 to 10 steps followed a silent failure in 40 tries, so there the 250 ms bind, and not the twentieth.

So this is a trade. About seven more nodes are moved, safely, while one is silently down. The first mechanism gains nothing alone, since the round hides it. Without it the second
would still wait a round trip for the two nodes. The third gains no time, and three quarters of the reports. On the slow store it gains none of those, since a step takes about its period.

On 37 real machines in one cluster, with a round trip of 3 ms, in this order:

| commit | s (p99.9 of waits, ms; before it) | the mean step, ms |
| --- | --- | --- |
| fa2ef7c | 12.1 (98; 76), 11.5 (94; 82), 11.0 (91; 67) | |
| c77a96e: the trace, and 1 | 12.6 (127; 101), 12.9 (152; 117) | 64: append 31 to 32, reports 17, order 6 to 6.6, catch-up 3.5, late reports 2 to 3, inherit 2.1, planning 0.8 |
| 0514be7: with 2 | 10.0 (116; 93), 9.31 (134; 86) | 49, 45 |
| 2e38ef9: with 3 | 9.70 (130; 105), 9.99 (160; 91) | 47.7: append 32, order 5.7, catch-up 4.1, reports 2.3, inherit 2, planning 0.9, claim 0.1 to 1.1 |
| 861fe6f: the first two rows of the next table | 9.59 (100; 57), 9.38 | 46.6: append 29.5, order 5.7, catch-up 5.1, reports 2.7, inherit 2.2, planning 1.2 |

The first mechanism was about a second slower than fa2ef7c. Its held question took the only connection to the giver, which is probably why.
At 861fe6f the slow store took 25.0 s (append 109 ms), the S3-like store 11.6 s (append 40 ms), and one far host 12.6 s (order 16.1 ms on average, append 33).

## The rest of a step

| on the path | what was done | its gain by itself |
| --- | --- | --- |
| The last claim's swap, if it is slower than the append. | A step goes ahead if both the saved record and the one on its way name its nodes. | Simulated slow store: the wait went from 5.6 to 0.5 ms a step, and the rollout from 22.9 to 22.5 s. |
| Plans during a step, behind which its answer queued. | Plans wait up to 50 ms for the step's end, unless a node is lost or an operator has spoken. | Planning in a profile of the simulation: 1.60 to 0.67 s. |
| A handshake in the append. A node that saves in lanes has no connection for writing to the store, so the mark's [short cut](step.md) began with TCP and TLS. | The nodes that go next are told so (071258d), and open connections with 12 reads of absent slots. | See below. The cause was found by reading. |
| The question to the heir, and the gateways' handshakes with it. | Both happen on the same hint. The heir's word counts for 250 ms, and once. | Simulated with a 12 ms question: catch-up under 2 ms. |
| A handshake in the order, which now travels beside a held question. | A second connection is opened when the successor begins to copy. | See below. The far host's orders took about 210 ms, not 80. |

With `step: auto`, 861fe6f took 4.03 and 3.61 s with a p99.9 of 1.2 to 1.3 s, and did not count. Nor did fa2ef7c on those machines: 3.83 s and 746 ms. Steps waited 43 to 50 ms for
late reports and 25 for the heir, which points at busy hosts. In the simulation three of a step's nine nodes shared a host, and all of a host's successors started at once.
Now hosts take turns (0e3b89d), which leaves two. Starting three successors at a time on eight cores (b24c662) was taken out again: it slows
[one fleet's rollout](turns-to-start.md), as a test showed, and no run had yet shown that it shortens waits.

### On real machines, after these

| commit | workload | s (p99.9, ms) | the mean step, ms |
| --- | --- | --- | --- |
| a1b8d9e | no watch | 8.43 (152), 7.91 (135) | 39.3, 37.4: append 27 to 28, order 4.1, reports 2.1 to 2.6, inherit 1.6 to 2.2, planning 1.2, catch-up 0.9 |

A rollout of 7 s needs steps of 32 ms, and the roofline is 26. Catch-up gained 4 ms and the order 1.6. The append gained only about 2, so the handshake was not all of it:
4 to 5 ms of the append are still unexplained.

[Halving the rollout](halving-the-rollout.md) has the later runs, in which the append took 25 ms.

## Not done

- **An order that waits at the giver for a one-way "go".** The "go" is as long a trip as the order.
- **Leaving the heir's start or the two reports off the path.** The first row of the rule needs them.
- **The ends.** The upload, the first start, the canary and the last exit take 1.2 s. The last exit is about ten round trips to the store in a row, each of which the next needs.

## What failed

- **A held report was dated by the order's end**, so it passed for newer than an exit that was reported during the order. Seed 1 of the new scenario found it. It now has two dates.
- **The audit had two faults of its own.** It judged a claim and its order at once, and each saw half of the other. And it held a given-up node's last report against later steps (seed 45).
- **Two mutants survived their first tests.** A stop is passed by the usual rule, so the step that leaves it nearly always has that too; it took a new release's canary, just after
  a step of the last, to show that row. And the heir's report hides a giver's that is dated wrongly, unless both are from before the move.
- Growth was meant to be the test of a step that is no rollout's, but in mid-rollout its new node kept being taken as a successor. A drain is the test.
  The cause was that a step under way hides that a node is missing, so growth let go of its spare at each step. In the simulation the fleet grew only once 87 to 98%
  of the cells had moved, under five kinds of delay. The spare is now kept, and it grows at 22 to 30% (`TestGrowthInMidRolloutKeepsItsNode`).
