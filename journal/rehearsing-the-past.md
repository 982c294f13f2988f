# Rehearsing the past

## The problem

At full size the rehearsal took 5.5 s of a rollout whose target is 15, and [its work fits in 1.3 s](where-the-time-goes.md). It also cost 140 core-seconds, more than all the steps.

Two things took the 5 s, and the first plan saw only one.

- **Holders waited for reads to arrive.** A holder has about 170 a second, and may try 400.
- **The comparison is bound by its sets.** It had four at most, each runs one trial at a time, and all were busy for their 4.5 s. To end it sooner is to try less, and
  [`discount-twice` already slips through](comparison.md) when few checkouts are sampled. A prototype's study had taken it for idle.

## Where the 140 core-seconds went

The budget is 6,000 trials. But hosts were just over half idle, so they [tried every new read](rehearsal-budget.md#beyond-the-budget), which a model puts at 112,000.
That makes 1.2 ms a trial. The count is inferred: that run did not record it.

`BenchmarkASampledRead` is a read, its trial and the polls that wait for it. In its profile the trial itself took 0.2 ms, and `encoding/gob` 0.54.
Each call made new coders, which described and compiled all its types. `base/gobs` keeps coders that have done so, and writes the same bytes, so programs of 0.5.0 still understand it.
The comparison's calls use it too.

| 2,000 reads, one run each | processor, ms each | of that in gob | allocations |
| --- | --- | --- | --- |
| new coders | 1.69 | 0.54 | 1,732 |
| kept coders | 1.34 | 0.19 | 620 |

Batches of trials would have saved the same, but a trial that hangs would hold up its batch. Most of the rest is HTTP and the kernel.

## What is built

The rule is that the work stays the same, and only a fleet with spare hosts does it sooner.

| part | rule |
| --- | --- |
| The past | Each node feeds a sampler for each of the last five seconds. They are dropped whole, by a timer, and at a purge lose that cell. |
| The clock | With 3.75 s of past, the sampling's clock runs four times as fast, and at the usual speed while a host is busy. The budget is spread by that clock. |
| The end | Every trial has been answered and settled, and nothing that the budget allows is left. Samples that only idle hosts try are awaited until the hosts have not been idle for 750 ms. |
| The comparison | Up to 16 sets, one for each host under 60% busy, and only in the first try. They share the time of four. A round ends once its set has spent its part on trials, and has tried each route and shape. |
| Doubts | A goroutine of a trial that still runs keeps the round going, since a leak needs 2 s to show. A successor whose memory would reach a quarter of its limit by the usual end keeps the rehearsal going. |

A fleet of up to four hosts or eight nodes is as it was. Its comparison needs the whole time, so a past would gain nothing.

## Options

| option | verdict |
| --- | --- |
| Give the past's share of the budget at once. | Not built. It would fall on [the second in which successors start](busy-machine.md), before any host's load is known. |
| A ring of the last 2,000 reads. | Not built. One hot cell or route would push out all others. A sampler for each second already knows what is new. |
| End the comparison when each shape has had a trial. | Not built. It loses the faults that need many samples of one shape. |
| Overlap the comparison with the canary. | Not built. Users would meet what it is to stop. |
| A slice that lacks room stands for no time. | Built first, for all causes. In a real run, 3 of 32 holders had 0, 0.6 and 2.1 s of past, and one such holder keeps the whole fleet for 5 s. The cause was taken to be cells' tails. A sample now gives up its image in that case, and meets its cell as it is by then. |

## What it costs

A read has 137 allocations and 14.2 kB in place of 127 and 13.3 (`BenchmarkARead` in `node/comparison`). Its time was within the noise of a loaded machine.
Nodes keep more requests in memory, with their credentials, for up to 5 s.

**A fault that needs only time is not kept from users for as long.** A process that exits 3 s after its start was caught by the rehearsal, by luck. In a large idle fleet it can now meet the canary.
No rule can see that coming.

## The sets of bad releases

Each release ran once on each side, on a machine whose load was 20 to 230 on 32 cores. Before is a6d11e45, with 4 nodes on 2 hosts. After has 32 nodes on 16 hosts, with the two checks for busy hosts
patched out, since they would have turned the change off. It was before samples could give up their images.

| set | before | after |
| --- | --- | --- |
| `develop`, 25 bad releases | 24 stopped or held before any user met them | the same 24 |
| samples compared for each that was held | 569 to 2,524 | 1,383 to 5,912 |
| the tracker's 24 releases of the kind `reads`, and its two leaks | 24 stopped before any cell moved, one at the canary, and `pool-leaks-on-404` passed | the same for each |

By their times, most comparisons needed a second try under that load, so those rollouts did not end early. Eight releases that need time or many trials ran again with the comparison off, on 10 nodes and 5 hosts.
Each ended as before. `leaks-by-time` was stopped after 7 s with no cell moved.

In a rollout of 32 nodes on 16 hosts, most holders sampled for 1.25 s and some for 2.0. Rounds took 1.5 to 2.2 s, after 0.2 to 1.0 s for their processes to start. That shows that the rules work, and is no timing.

## What is left

[A later entry](spare-time.md) has what this did at full size, and what followed.

- Weighing memory takes up to 450 ms in every set, though one would do.
- The leader hears of an early end at the next poll, which is up to 270 ms later with 180 nodes and 1 s with 1,000. Asking sooner would add polls just when a starved fleet can least bear them.
- The fetch of the program is paced for its first 200 ms, and holders wait up to 500 ms for their successors. Both guard busy hosts, and were left.
- By its constants alone, the sampling cannot reach 1.3 s. It takes 1.25 s for the part that is not past, and 0.75 s more on hosts that are not idle. With the wait for successors and one poll, that is up to 2.8 s of the 3.4.
  To gain more than a poll, holders would have to keep all five seconds, and spend them as their successors start. That was not tried.
