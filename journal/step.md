# Where a step's time goes

[Rolling evidence](rolling-evidence.md) goes on from here, and lowers the roofline below.

## Problem

With [marks](marks.md) a step took 40 ms on one machine, and 60 on real ones whose round trip is 2 to 3 ms. So 180 steps missed 10 s, and p99.9 was up to 1.5 times the steady one.

## Roofline

No cell may move without evidence that is newer than the last move. So these follow each other, and none can overlap another:

| | round trips between machines |
| --- | --- |
| the order to the giver, and its answer | 1 |
| the question to the heir, and the news that the mark is saved | 2 to another host, else none |
| the mark | 1, and the store's time. It was 2, through the relay |
| a report from every node | 1, for the slowest of 180 |

In place, with round trips of 3 ms, that is 29 ms. The controller's log of three full-size rollouts at 5adfeba has steps of 44 to 46 ms at the least, 58 to 60 at the median, and 74 to 78 at the 90th percentile.
They are that slow from first to last, and the usual successor had been started a second before, so nothing starves. The 15 ms between the least and the mean are probably the slowest of the 180 reports: the real machines were not traced.
The upload, the first start and the last exit take 1.1 to 1.5 s more, so 10 s needs steps of 48 ms.

## What was changed

Times are from timestamps in a traced build, on one machine of 32 cores with 180 nodes. Each figure is one run's mean, in ms.

| commit | change | effect |
| --- | --- | --- |
| 86f79c2 | The controller writes and reads a node's connection itself. By a profile, `net/http`'s client was half of a report's 0.25 ms. | With the next two rows, a round went from 12.6 to 10.7. |
| 646c8cc | A giver names its heir to the gateways, which connect while the mark is saved. | Redirected requests are spared three round trips. Loopback cannot show that. |
| 9bdc7be | A giver waits 20 ms before it packs, and then goes at one core's pace. | The last exit comes 20 to 100 ms later. At 8,000 requests/s, these three took a rollout from 14.7 to 12.5 s, and p99.9 from 977 to 138. |
| e79162f, 0a7d507 | Reports leave out zeros, and a round's questions are made in one turn. | With the row above, a round went from 12.7 to 10.9. That is no lower than without them in the earlier pair, so their gain is within the noise. |
| 77312ff | A mark, and the three batches before it, also go to the node's own slots. | One round trip less, for about two PUTs a step. |

The round is bound by the machine, and no longer by the controller. A node spends about 0.4 ms on a report, most of it in waking up, and 180 of them share 32 busy cores.
At 8,000 requests/s the machine was two thirds busy, and a round took 24 ms, with half of the reports in after 12.

## Result

At bcb472b, traced, on that machine. No request failed. The last of these changes were not run on real machines.

```sh
sluice bench many-nodes --hosts 20 --settle 0s --warmup 5s --steps seed,rollout   # and the row's flags
```

| flags | s | of which the first node stood | p99.9; steady | the mark | from a step's end to the next | counts |
| --- | --- | --- | --- | --- | --- | --- |
| none, on a contended host | 10.2, 10.1, 9.1 | 1.1, 1.9, 1.2 | 127; 35 in the first | 22.1, 21.7, 21.6 | 15.8, 15.2, 13.3 | the first; the others' waits were not kept |
| `--replace-hosts` | 9.2 | 1.8 | 53; 34 | 21.4 | 12.6 | yes |
| `--store-s3-like` | 11.4 | 2.1 | 66; 63 | 24.7 | 17.2 | yes |
| `--store-latency 100ms --store-tail --cells 10000` | 25.3 | 3.0 | 142; 130 | 95.2 | 15.6 | yes |
| `--step-width auto`, on a contended host | 6.5 | 2.5 | 382; 35 | 97 | 35 | **no** |

The mark's own slot is what took it from 34 to 25 ms on the S3-like store, and from 106 to 95 on the slow one: it is small, and one more copy.
The rest of a step is 0.6 ms for the order, 1.2 for the question to the heir, 0.9 to tell it, and 0.4 for the answer.

`auto` took 5.4 s and counted, with a p99.9 of 188 ms, in a run on a quiet host before the last three changes. The first node stood for 2.2 s of that. In the wide steps a mark took 72 ms and a lane's PUT 46:
one store process takes 20,000 more requests in two seconds, on the cores where 180 nodes start. The real machines, with four store processes, took 3.0 to 3.5 s.

## The tail of waits

A gateway's trace listed each request that took over 35 ms. With 18 nodes of 16,700 cells and 222 requests/s each, as at full size, a quarter to a half of them were writes that met a closed range: about 50 ms at the median and 71 at most.
Such a write waits for the rest of the mark, is redirected, and then waits for an append of its own. The others were just above 35 ms. A cold heir did not show: its first 100 ms had waits of 48 ms at most.

A step holds about two writes, so a full-size rollout holds about 330, and its p99.9 is the 640th longest wait. Those writes alone are half of what it may have. With 180 nodes on one machine they are few, and the tail is
ordinary writes that wait for a processor while nodes start, pack and exit.

## Not done

- **Asking the nodes that take no part while the mark is saved** would hide the round, and bring a step to about 26 ms. But their reports would be older than the move.
- **Dropping the question to the heir** would save 1 to 2 ms. It keeps ranges from closing for a node that has just died.
- **A binary report.** JSON is about 45 µs of each, or 2 ms of a round on four cores.
- **The first node's stand** is 2 to 3 s of `many-nodes`, whose usual node has under 7 requests a second and must have 20. It is most of the miss with `--step-width auto`. With 222 a second it is 0.1 s.

## Wrong guesses

- That the controller's processor bound the round at full size. With the first two changes, rollouts there took 12.3, 12.4 and 12.3 s, against 12.8, 12.3 and 12.8 before on the same machines.
- That the first rollout after a seeding is slower for packing its tails. In those runs it was not slower.
- A seed stopped replaying after these changes, which were not the cause. A range's cached blocks were dropped in a map's order, and that decided later evictions (85fe23e).
