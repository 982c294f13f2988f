# What a request costs a node

**Problem.** At full size a request cost 751 µs, of which 542 were in nodes. The target for the whole is 500. A node has 222 requests a second there,
so it sleeps between most of them, and its code and data are cold each time.

## Measuring

This has a full-size node's rate and cells, with HTTPS, a lane and a store of 20 ms:

```sh
sluice bench cost --nodes 4 --cells 67000 --rate 888
```

Its gateway has a seventh of the full-size rate, and its relay a forty-fifth of the nodes, so only the nodes' figure compares with full size.

## Where the time went

Shares are from `perf record -g` on four nodes of 870be305, on a busy machine.

| part | % |
| --- | --- |
| the app's handler, with its SQL, `database/sql` and JSON | 17 |
| the rest of the session: the cell's bytes (6), `BEGIN`, the recorded answer, `COMMIT` | 23 |
| queues, supervision, evidence, samples for the comparison (2.4) and the engine's commit | 16 |
| the link's reads and writes, with TLS and the kernel | 12 |
| Go's scheduler and its polls | 9 |
| Go's monitor thread | 6.6 |
| the log's writer and its lane | 4.6 |
| work by the clock: the governor of threads (1.2), reports (1.2), the engine's and the timers' ticks | 5 |
| the collector and its sweeper | 1.6 |

No function of Sluice's has 1% to itself. A request allocates about 26 kB in 170 objects. The counts of system calls showed more. A node made 740 sleeps a second in the monitor thread,
which woke three times as often as the thread that did the work. An ordinary system call wakes the monitor and sets its period back to 20 µs. Two sources made nearly all of those calls:
56 reads of packs a second, and 20 readings of the machine's uptime, because the timers' loop made a new clock for each sleep.

## Each change by itself

Twelve clusters ran at once on a virtual AMD EPYC machine of 32 cores, three to each 8 cores, with their files on its disk and `--warmup 5s --hold 35s`. Each variant was a switch in one build (6b5248c8).
The machine was three quarters busy over a whole run, seeding included. Figures are µs for a request, in three runs.

| variant | nodes | against the first row | gateway |
| --- | --- | --- | --- |
| every switch off | 615, 658, 567 | | 273, 281, 251 |
| 1. cached packs are read directly | 540, 575, 512 | −12% | 266, 290, 254 |
| 2. no new clock for each tick | 625, 640, 547 | −2% | 268, 285, 240 |
| 3. the program's code in huge pages | 607, 622, 550 | −3% | 280, 281, 251 |
| 4. the heap merged into huge pages | 577, 646, 549 | −4% | 257, 277, 244 |
| the heap advised ahead, in nodes; not kept | 585, 618, 547 | −5% | 277, 279, 250 |
| 1 to 3 | 528, 548, 471 | −16% | 277, 284, 251 |
| 1 to 4 | 496, 524, 470 | −19% | 266, 267, 245 |
| those, and 5. a light load is looked at every 60 ms | 477, 501, 438 | −23% | 243, 249, 223 |
| 1 to 4, and 6. fewer false bursts | 484, 536, 461 | −20% | 223, 238, 210 |
| **all six** | 479, 496, 442 | **−23%** | 223, 229, 203 |
| 1 to 4, and nodes on one thread with no governor; not kept | 478, 493, 429 | −24% | 261, 282, 234 |

Nothing got worse that these runs can show. With all six, a write's p50 was 27.5 to 27.8 ms against 27.5 to 28.1, and a read's 1.10 to 1.23 against 1.21 to 1.37.
p99.9 was 35 to 39 ms against 35 to 36, and the largest node had 313 to 345 MB against 322 to 332.

1. **A read of a pack** was an errand with a goroutine and a timer, in case the disk hung. The prototype used `RWF_NOWAIT`, and an ordinary read where that was refused.
   But that flag still asks the disk for missing pages, and a direct call that waits stops the whole process. So `cachestat` is asked first. Whatever is not in memory goes by errand as before,
   and so does everything before Linux 6.5 and in a preview. That was not enough: a cached page can bear the kernel's mark to read ahead.
   In `TestACachedReadAsksNothingOfTheDisk`, the second read of a cold file asked the disk for 256 KiB from within the direct call. We did not cause a stall with that. Packs are now opened with read-ahead off,
   so no page is marked, and no cached read of that test asks the disk for anything. An ordinary call would have given up the 12%. [That slowed cold scans](reading-ahead.md).
2. **The clock** is within the noise by itself, since the packs' reads woke the monitor anyway. It stays because it is the plainer code.
3. **Code in huge pages** took no advice. Linux 7.3 on ext4 caches a file in pieces as large as the writes that made it, and maps a piece of 2 MiB with one entry. The supervisor wrote 1 MiB at a time.
   A node now has 24 MiB mapped so. The wrong guess was that this would gain the most.
4. **The heap.** [The earlier way](request-cost.md) allocates the whole heap at the start in order to advise it, and frees it again. It gains as much, but a report or a strict kernel could take that allocation for real.
   `internal/base/hugepages` merges regions that are already fifteen sixteenths in use, so memory hardly grows and a start costs nothing. Two thirds of a node's memory was merged after a minute.
   Its passes took 1.5% while the heap was still growing.
5. **A slower look** has a price: a light process notices a burst after up to 120 ms in place of 40, and a handler that computes can hold up others for 80 ms, once. That was not timed.
6. **False bursts.** A log of the governor's decisions showed two kinds. One waiting goroutine at five looks in a row counted as a queue, though one request often has two ready.
   And a collection counted as a handler that computes, which kept all threads for seconds after it had ended. The two were timed together. They gain in the gateway, and not in a node at this rate.

The last row is the limit of this line of work: no governor could save more than another 1 or 2%.

## Not tried

- **Leaving out `database/sql`.** Sluice's own statements do not use it, and apps are given a `*sql.Tx`. Beginning and ending that transaction is 2 to 3%.
- **Images for the comparison only when a sample is kept** would save about 1%. Those samples are the one part that stands out beside a profile of 7275b43 at 833 requests a second.
- **Cost against a node's rate,** and with it the governor's disregard of garbage and the later tables of [equal schemas](equal-schemas.md). The runs were written (9e656a8d), but no quiet machine was free.
  So the autoscaler's aims are unchanged. By themselves they give `quillwell` 33 nodes, of about 1,200 requests a second each.
