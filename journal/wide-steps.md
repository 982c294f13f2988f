# What bounds a wide step

## Problem

At full size `step: auto` took 3.6 to 4.4 s with a p99.9 of 251 ms to 1.3 s, against 2.5 s and 250 ms. A rollback from a finished rollout took 3.7 s with 1.1 s, against 3 s.
Their appends took 63 to 78 ms, and those of one node a step took 25. [Two causes were suspected](halving-the-rollout.md#what-a-wide-step-spends): the packs and swaps that follow
each mark, and 180 processes that start. A limit on starts had gained nothing.

## Roofline

**The steps.** In the simulation the store has no queue and processors cost nothing. There `auto` takes 0.99 s over 180 nodes: 14 steps of 44 ms, 0.25 s before them and 0.11 s after.
On real machines the two ends take about 1 s, so 1.6 s is the least to hope for.

```sh
go test ./internal/sim -run 'MeasureSteps$/auto' -v -args -step-nodes 180
```

**The writes.** A giver saves a pack and swaps a lease for each range, and may not exit before. At full size that was 8,342 packs of 109 MB and 8,341 leases of 8 MB,
however wide the steps are. To end in 2.5 s they must fit in about 1.3 s, which is 13,000 a second. A new S3 bucket takes 3,500, and needs 4.8 s. No order or pace of the writes changes that.

## The trace

These are `quillwell` on 37 real machines, at 897ba31, with clients on HTTPS. Each is one run. On the same machines fa2ef7c took 3.48 s with `auto`, with a p99.9 of 212 ms. So wide steps have gained nothing since.

```sh
sluice bench quillwell --existing --steps rollout --step-width auto   # and --steps rollout,rollback
```

| | `auto`, s (p99.9, ms) | a rollback |
| --- | --- | --- |
| upload | 0.54 (70) | 0.03 (55) |
| first start | 0.35 (115) | 0.21 (322) |
| canary | 0.23 (170) | |
| steps | 2.00 (277) | 1.40 (448) |
| last exit | 0.33 (154) | 0.40 (110) |
| the command, outside these | 0.08 | 1.27 |
| in all | 3.54 (225), and counts | 3.30 (342), and does not count |
| steps, and their mean in ms | 17 of 117 | 6 of 233 |
| of that: append; fresh evidence; reports; order; catch-up | 61; 22; 13; 8; 8 | 160; 27; 15; 11; 10 |

**A rollback's phases take 2.04 s.** When they are over, and the old nodes are gone, the command counts the cells that the replaced release wrote to.
A deploy has no such count, and spends 0.08 s outside its phases. So the count is probably 1.2 s of the 3.30, though it was not timed by itself. The benchmark still times the whole command.

**Its requests wait before any cell has moved.** During the first start, p99.9 is already 322 ms. The surge lets all 180 successors start then, and no giver has written anything.

## Designs that were tried

Each was a few lines in `owner/settler.go` at abaabd6, and was not merged. Both also raised `settlePatience` to 7 s, `timing.LeaseLag` to 8 s and `timing.SurgeSteps` to 11, so that nothing waited for a slow giver.

| design | `auto`, s | steps, s | mean append, ms | last exit, s |
| --- | --- | --- | --- | --- |
| as it is: write 20 ms after the mark, all ranges at once | 3.54 | 2.00 | 61 | 0.33 |
| write 2.5 s after the mark, so after the last step | 5.31, 5.44, 5.50 | 1.43, 1.51, 1.40 | 52, 43, 44 | 2.93, 2.76, 2.83 |
| four ranges at a time for each giver | 4.41, 4.03 | 2.08, 1.84 | 73, 50 | 1.13, 0.96 |

The experiments' runs had only 6 s of traffic before them. Their clients were still connecting, with a p99.9 of 3.6 to 4.2 s before the deploy, so they tell nothing of waits,
and their steps may be slower for it. In the third run with delayed writes, 118 requests failed because a load generator had too many open files. One more run under
that load, with unchanged givers and four times the bytes in packs, took 4.99 s, with steps of 2.84 s and appends of 86 ms.

- **The writes cost the steps about 0.55 s**, against the one run as it is, and about 15 of the 36 ms that an append takes beyond 25. Without any, the longest appends in the traces were in the second and third steps,
  at 78 to 162 ms, while most successors start. That points at the hosts' processors, which were not sampled.
- **The store keeps up.** The delayed writes ended 0.26 to 0.43 s after the last giver began, as they do without the delay. That is about 10,000 a second.
- **Pacing loses.** It gained nothing in the steps, and the old nodes stayed 0.7 s longer.
- **No design of the writes reaches 2.5 s.** If they cost nothing at all, 1.12 s before the steps, 1.45 s of steps and the command's 0.08 s would be 2.65 s, before the last exit.

**A rollback by tenths** was tried too, with at most 54 successors at once in place of 180, at the full warm-up. In one run it took 4.76 s against 3.30, with phases of 3.08 s against 2.04.
Its 24 steps had appends of 51 ms, not 160, and p99.9 was 177 ms, not 342, so it counted. It was not merged: a rollback is for when requests are failing, and a second more of that is worse than a wait of 342 ms.

## Designs that were not built

| design | why not |
| --- | --- |
| No pack for an empty tail | It is so already. |
| A small tail inside its lease | It halves the writes, but is a new format of the lease. |
| One pack for all of a giver's ranges | It halves them too. But a pack is named, and swept, by one range and one revision of its lease. Ranges that are no relatives would share it, so deleting it or erasing a cell from it would need all their holders. |
| Packing ahead of the step | It adds a pack and a swap for each range that is written again before its mark. With no watch there is no time ahead either. |
| Givers exit at once, and heirs move the leases at leisure | It would gain about 0.9 s at most, by the runs above. A retired node's log would outlive it, and an heir cannot hand a range on until its lease has moved, so a quick rollback would wait. |
| A lease that names the old log | It halves the writes, and [was built and measured](marks.md#the-rival-a-lease-that-names-the-old-log): wide steps took 1.75 s in place of 2.3 to 3.0 on one machine. The next move must write the packs that it saved, and a rollback is such a move. |

## Choice

The handoff stays as it is, and both targets are missed. What is left to try is outside the store: the upload and first start, which take 0.9 s, what a node's start costs its host,
and the count after a rollback.

## Wrong guesses

- That the writes were the main cause. That came from one small profile on an overloaded machine.
- That there were 23,000 of them. There were 16,700.
- That a limit on the writes under way would shorten appends.
