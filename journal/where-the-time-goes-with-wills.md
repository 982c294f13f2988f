# Where a full-size rollout's time goes, with wills and paced steps

## The question

On one quiet machine, [wills](wills.md) and [paced steps](paced-steps.md) took a rollout of 180 nodes from 23.8 s to 17.7, and a rollback from 4.1 s to 2.3. Do they, and [the rehearsal of the past](rehearsing-the-past.md), hold at full size?
Do the rollout and the rollback count there, and what is the next bottleneck?

One machine cannot say. It carries a tenth of the traffic, its nodes have a hundredth of the cells, and its hosts share their cores, so none is ever idle enough to end a rehearsal early.
So this takes `quillwell`'s 37 machines, first for this build and then for 4eee515e.

## Method

It is [that of the first table](where-the-time-goes.md#method), with 2f2a185f: a seeding, a rollout and a rollback three times, a fourth rollout, and the reading back. Then the machines were wiped, and 4eee515e did the same but for the last two.
So the builds ran one after the other, and not in turn. It took 92 core-hours on 10 January 2027, of which about 13 went on a bug of the benchmark: a second command did not know the previews' domain.

The machines were contended. During a command, other tenants took a median 3 to 21% of a host's time, 26 to 62% of the worst host's, 27 to 53% of the worst gateway's and 5 to 43% of the worst store's.
For 4eee515e those were 3 to 10%, 30 to 56%, 19 to 48% and 7 to 25%. No promise broke, and all 3 million cells read back.

| | 4eee515e | 2f2a185f | limit |
| --- | --- | --- | --- |
| a rollout, s | 29.6, 28.9, 39.1 | 25.7, 27.2, 23.9, 22.9 | 13.1 |
| its typical wait; its slowest 1%, ms | 10 to 17; 89 to 114 | 13 to 25; 108 to 214 | |
| its p99.9 (just before), ms | 328 (126), 297 (564), 201 (108) | 338 (168), 675 (125), 170 (2,153), 286 (248) | 250 |
| requests that failed | 0 | 0, 0, **305**, 0 | |
| store requests above the steady rate | 36,621, 22,350, 26,212 | 19,024, 15,743, 16,088 | |
| MB written above the steady rate | 3,179, 490, 646 | 2,789, 2,474, 2,214 | |
| a rollback, s | 4.41, 5.12 | **8.19, 12.1,** 2.95 | 1.6 |
| its p99.9; its longest wait, ms | 1,135, 611; 1,604, 889 | 717, 3,549, 338; 1,492, 4,336, 603 | 250; 2,000 |
| MB written above the steady rate | 241, 221 | 2,082, 2,261, 1,992 | |

**None of our runs keeps to the limits.** The fourth rollout stays within twice the p99.9 of the seconds before it, as does the second of 4eee515e, whose third counts.
The 305 requests were never sent. That run's long waits came in its warm-up, while one load machine lost 47% of its time, and a host was being emptied. We did not find out which it was.
The third rollback of 4eee515e did not begin, since a subscriber's socket timed out. The store's figures include 30 previews that keep waking.

## The table

Times are seconds since `deploy`, for the first three rollouts. The limits are counted as [before](where-the-time-goes.md#how-the-limits-are-counted), and the shares are means over the hosts for the whole phase. Sending is part of computing.

| phase | took | limit | half of the hosts had finished | 90% | the last | hosts were computing / robbed / on disk / idle | they waited for | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| upload | 0.90, 0.67, 0.59 | 0.2 | | | | 22 / 11 / 0 / 68% | the command | |
| first start | 0.71, 0.51, 0.54 | 0.3 | 1.5, 1.1, 2.1 | 2.3, 7.3, 2.3 | 6.5, 7.7, 9.5 | 32 / 13 / 0 / 56% | the program | some hosts get their first successor only in the watch. The phase does not wait for them |
| rehearsal | 4.33, 5.57, 4.67 | 1.3 | not recorded | | | 37 / 14 / 0 / 49% | fresh requests, where a host is too busy to replay the past, and the comparison | not traced |
| watch | 10.1 each | 10 | all successors were up at 7.9, 8.5, 10.6 | 8.8, 9.1, 11.2 | 9.3, 10.4, 13.0 | 26 / 13 / 0 / 60% | the clock | |
| steps | 8.02, 8.36, 6.77 | 1.2 | 23.9, 25.1, 22.4 | 23.9, 25.1, 22.5 | 23.9, 25.1, 22.5 | 28 / 13 / 0 / 58% | **one rest of 4.6 to 5.0 s** at `evidence_in`. The 14 to 16 steps took 2.1 to 3.7 s | every host is in the last step |
| last exit | 1.51, 1.81, 1.07 | 0.1 | 25.1, 25.5, 23.0 | 25.3, 25.6, 23.2 | 25.6, 27.0, 23.7 | 23 / 12 / 0 / 65% | heirs' uploads of their tails | not traced |
| a rollback's steps | 6.37, 10.8, 2.11 | 1.2 | 4.0, 5.2, 1.7 | 5.0, 10.5, 2.0 | 6.5, 11.0, 2.3 | 35 / 18 / 0 / 47%, 33 / 20 / 0 / 47%, and 56 / 7 / 0 / 38% | new nodes' answers: 147, 112 and 28 ms a step | a slower machine. The worst host lost 57, 53 and 26% of its time. In the second, one step took 5.5 s while the leader was emptying a host |

## What follows

1. **Every sound release rested for 5 s,** probably for a doubt of the judge: the leader logs no reason. Without that, the rollouts would have taken 18 to 23 s. A heir's memory rises with its inherited tail, which probably looked like a leak.
   45d88eae [mends that](carried-tails.md), and has not run at full size.
2. **Wills trade requests for bytes.** A busy node's tail is 11 to 14 MB. Packs emptied it once, and then the next rollout had little to write. Wills carry all of it each time, so a rollback writes nine times the bytes of 4eee515e's.
   That is why two of three rollbacks were slower than its. [The options](carried-tails.md) are weighed, and none is built.
3. **A rollback has a long tail, behind the host that is most robbed.** The gate waits for every node, and that host's new nodes start, inherit and upload at once.
4. **The rehearsal gained about a second,** and on one machine two.
5. **The leader still used 20 core-seconds** in a rollout, as 4eee515e's did. We have no profile of it at full size.

## On one machine

These ran in turn with 4eee515e, three times, on a virtual AMD EPYC machine of 32 cores that ran nothing else. No request failed.

```sh
sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 6s --steps seed,rollout,rollback --watch 10s
```

| | 4eee515e | 2eba5d40: wills and paced steps, with a warm-up of 3 s | 7b4f6e05: also the rehearsal of the past, and cheaper starts |
| --- | --- | --- | --- |
| a rollout, s | 25.3, 23.7, 23.2 | 18.3, 17.6, 17.7 | 16.5, 15.7, 15.6 |
| its rehearsal | 5.63, 5.15, 5.43 | 5.38, 5.34, 5.37 | 3.63, 3.36, 3.41 |
| its steps | 7.60, 7.27, 6.64 | 1.35, 1.00, 0.98 | 1.38, 1.10, 0.98 |
| its p99.9, ms | 216, 120, 65 | 127, 100, 103 | 170, 128, 82 |
| the leader's processor time, s | 15.8, 13.6, 12.9 | 12.8, 11.1, 11.8 | 10.9, 9.8, 9.5 |
| a rollback, s | 5.07, 3.78, 3.29 | 2.59, 2.22, 2.25 | 2.47, 2.07, 1.93 |
| its p99.9, ms | 920, 668, 553 | 205, 349, 239 | 261, 203, 138 |
| its store requests above the steady rate | 17,735, 17,341, 17,026 | 5,685, 6,172, 5,788 | 5,934, 5,767, 6,333 |

The first run of each column waited 57 to 90 processor-seconds for its machine, and the others under 7. Beside the middle column 4eee515e took 24.7, 23.8 and 23.8 s, and its rollbacks 4.09, 4.20 and 3.80.
Wills and paced steps were not timed apart. [The simulation](paced-steps.md#in-simulation) has pacing alone. The rehearsal is still 2 s over its limit, and is now the largest gap on one machine.
