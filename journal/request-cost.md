# What a request costs

**Problem.** The aim is 10,000 requests a second with a gateway and a node on one core, which is 100 µs for both. It is **not met**.
A saturated core spends 140 to 180 µs. A gateway needs a quarter less than at aa98192, but the rate that counts has not risen: it is 4,000 at best for both.

## Measuring

`sluice bench one-core` pins both processes from outside, so it works on any commit, and raises the rate by a tenth until a step does not count.
Unless a section says otherwise, times are from a virtual machine of 32 AMD EPYC cores that ran nothing else.

These are `sluice bench one-core --steps seed,one-core,one-core,one-core`, one commit after the other. Each entry is gateway + node in µs, then p99.9 in ms.

| commit | climb | 4,000 a second | 4,400 | counts at |
| --- | --- | --- | --- | --- |
| aa98192 | 1 | 103 + 140; 457 | | none |
| | 2 | 101 + 140; 152 | 99 + 121; 345 | 4,000 |
| | 3 | 104 + 134; 163 | 99 + 119; 283 | 4,000 |
| e220a19 | 1 | 78 + 152; 599 | | none |
| | 2 | 83 + 158; 884 | | none |
| | 3 | 75 + 155; 79 | 73 + 144; 338 | 4,000 |

The two worse climbs were not profiled. Nor is it known how much of the node's rise is smaller batches, and how much its other work since aa98192.
The wrong guess of this work was that a cheaper request would raise the rate. Bursts decide it, so the collector's work is what to cut next.

One slow moment ends a climb, so that gives few numbers. To compare variants, the rate rose by a fifth and went on past a miss. Four clusters ran at once, on 8 cores
each, with their files in memory. A run ended once that passed 1,200. Only rows of one series compare.

| series | variant | 4,000 a second | 4,800 | 5,760 | 6,912 |
| --- | --- | --- | --- | --- | --- |
| 1 | aa98192; another run failed in its seeding | 95 + 147; 547 | 85 + 118; 393 | 73 + 98; 581 | 96 + 89; 4,002 |
| 1 | before this work | 93 + 153; 547 | 127 + 144; 5,295 | | |
| 1 | | 103 + 164; 1,660 | | | |
| 1 | **front, shared timers, fewer misses** (1017fd3 to 71268dd) | 73 + 150; 160 | 70 + 127; 515 | 57 + 109; 500 | 86 + 91; 6,030 |
| 1 | | 75 + 157; 191 | 66 + 134; 605 | 57 + 112; 283 | 82 + 94; 4,839 |
| 1 | with huge pages | 73 + 145; 300 | 64 + 131; 784 | 60 + 103; 738 | 48 + 94; 332 |
| 1 | | 71 + 164; 430 | 66 + 128; 617 | 60 + 111; 462 | 57 + 100; 1,595 |
| 2 | aa98192 | 114 + 199; 4,165 | | | |
| 2 | as the bold row above | 73 + 168; 426 | 70 + 123; 2,552 | | |
| 2 | | 73 + 157; 225 | 71 + 132; 642 | 56 + 113; 418 | 85 + 107; 5,190 |
| 2 | **upkeep yields, longer batches** (950f70b, fd6954f) | 80 + 172; 824 | 66 + 138; 642 | 81 + 150; 3,962 | |
| 2 | | 77 + 154; 148 | 65 + 141; 617 | 65 + 112; 784 | 71 + 111; 4,839 |
| 2 | with huge pages (0467be2) | 81 + 163; 902 | 67 + 139; 480 | 80 + 118; 3,244 | |
| 2 | | 77 + 152; 332 | 65 + 131; 332 | 66 + 104; 987 | 67 + 109; 3,343 |
| 2 | | 74 + 151; 209 | 68 + 133; 1,205 | | |

The core is over 90% busy at every rate: what is left over goes into smaller batches and more switches. So a cost means little without its rate.

## Where the time goes

From `perf record -g -C CORE` at 5,760 requests/s in series 2, where the core was full and a request took 174 µs.

| part | µs |
| --- | --- |
| gateway: the kernel. Two thirds is the answer's write, which on loopback delivers it and wakes the client | 28 |
| gateway: its own code and Go's runtime | 37 |
| node: the kernel | 10 |
| node: the app's handler, with its SQL, `database/sql` and JSON | 31 |
| node: the rest of the session: finding the cell's bytes, `BEGIN`, the recorded answer, `COMMIT`, the patch | 25 |
| node: the cell's queue, the gate, supervision, evidence, the engine's commit and the link's server | 24 |
| node: compaction, the collector, the scheduler and the log | 17 |

**The roofline** is the kernel and the app's handler: 69 µs, or 14,500 requests/s. So the aim leaves 31 µs for what now takes 105, and no function has 2% of the samples.
A request makes three system calls of its own, all in the gateway: a read, a write, and a read that finds nothing. It shares the link's with its batch.

The profile is flat because nearly everything misses the processor's cache. A random read of 1 GiB took 410 to 510 ns on such a machine, under load.
A request's goroutine, buffers and maps are cold each time that it resumes, and each allocation is a line that was last used seconds ago.

**A step fails well before the core is full.** A collection takes the node about 150 ms of processor, its sweep 100 ms more, and the gateway's 75 ms, most of that for the subscribers' goroutines.
At nine tenths busy, a backlog of that size lasts for seconds. It makes clients open more connections, which the next collection must scan. Past the limit, a request costs the gateway half as much again.

## What was tried

- **A server ahead of `net/http`** (`internal/gateway/front`, f948cd7) is the one clear gain. For each request `net/http` starts a goroutine that reads to see whether the client leaves,
  makes a context, moves five deadlines and clones the header. A library such as fasthttp has no HTTP/2, and another interface. The front takes only short, whole requests of HTTP/1.1 without TLS,
  and gives the connection to `net/http` at the first other kind. So it refuses nothing, and two fuzz tests compare it with `net/http`. Clients of HTTPS gain nothing.
- **Doing things late was a trap.** The front first began to watch a client after 100 ms, and an attempt was tied to its route only after 50 ms. That is free for a quick request. In a backlog every request
  paid for two more goroutines, 11% of the core, just when it was short. The watch now begins after 500 ms, and the courier's change was dropped before it was committed.
- **One timer for all requests** (1017fd3), **a cache that sets a bit** in place of moving a list's element, **a cheaper search of an index** (8f1c4d3) and **512 idle goroutines** (71268dd)
  each removed about 1% or less of a profile. They were not timed apart.
- **Upkeep yields** (950f70b). A goroutine that computes gets 10 ms at a time, and the gate lets two requests through for each such turn. In one process on one core, with 64 readers, a node
  made 22,000 to 24,000 reads a second. Beside a loop it made 160 to 165, and beside a loop that yields every 200 µs, 5,900 to 6,000. So checkpoints and compaction now yield.
  No gain in p99.9 shows above, where collections decide it. An app's handler that computes for long still has that effect on a node of one core.
- **Longer batches on the link** (fd6954f) halved the node's writes to it, from 3.1% of the core to 1.5%. That too is within the runs' spread.
- **Huge pages** halved the time of a random read, to 215 to 240 ns, and the kernel here gives them only when asked. After series 1 they seemed to put off the collapse, and series 2 did not bear that out.
  They cost a process 5 ms at its start, and a first touch took up to 9 ms. Removed (330bd23).
- **Not tried:** direct reads in the node, which would quiet Go's monitor thread (1.3%) but delay its noticing a blocked call; an attempt without contexts (2%); and a gateway that is
  an event loop, without a goroutine for each request. At best that would take 25 of its 37 µs.

## A read's wait

`sluice bench latency`, both at once on 16 cores each, gave a read in mixed traffic a p50 of 1.10 ms at aa98192 and 1.06 ms at e11f455. The aim of 1 ms is **missed**.
At that load a node spends 500 µs on a request, three times what a busy one does. The likely cause is waking threads on idle virtual cores. That was not profiled.

## The first round: small changes

These ran on two virtual machines of 8 AMD EPYC cores, A and B, whose own speed varied threefold within minutes. With 10,000 cells, aa98192 and b8d6c61 both counted at
3,000 to 3,300 requests/s on A, and both at 10,379 in one fast minute of B. The gateway became a sixth cheaper, and the node spent what it saved.

Each row adds to the one above. They were built on 208d489, and ran on A with `--cells 10000 --settle 0s --warmup 2s --hold 8s --rate 3000`, twice. Figures are µs, as gateway + node.

| | at 3,000 | at 3,301 |
| --- | --- | --- |
| aa98192 | 149 + 174, 139 + 168 | 138 + 157, 131 + 148 |
| 208d489 | 144 + 166, 142 + 180 | 130 + 154, 135 + 154 |
| room for the gateway's garbage (547793c) | 138 + 169, 136 + 167 | 126 + 165, 128 + 168 |
| direct system calls (1338ece) | 117 + 182, 120 + 186 | 117 + 162, 108 + 166 |
| **fewer allocations** (cb327f3, b8d6c61) | 122 + 179, 109 + 164 | 113 + 168, 114 + 165 |
| the direct row, built with profiles; not kept | 119 + 184, 116 + 172 | 113 + 160, 111 + 165 |

- **Garbage.** A gateway's heap is about 30 MB, so marking and scanning stacks took 7% of it. An untouched allocation of 128 MiB cured that (547793c), and a higher `GOGC` would multiply long bodies too.
  It was taken out again, after the figures here: a preview with a huge lease could then make a gateway hold 178 MiB, past the bound that its test sets.
- **Direct calls.** Only `perf` showed that Go's monitor thread took 7% of the core. Each system call after an idle moment wakes it, and it then polls every 20 µs.
  `internal/base/direct` makes short calls without telling the scheduler. A node's reads stay ordinary: they start the app's code, which only that thread can preempt.
- **Allocations** are within the noise in time. They were kept for their counts of instructions, below.
- **A profile-guided build** gained nothing that could be seen, and the node's would be each app's to make.
- **Checkpoints four times as slowly paced** (`UpkeepPace` of 800 ns) were to flatten the bursts. On `one-node` at 5,500 requests/s, p99.9 was 776 and 288 ms against 884 and 303. Not kept.

## What the features since aa98192 cost

Instructions under cachegrind, counted as for [the pool of goroutines](goroutine-pool.md), in thousands.

| | aa98192 | before the allocations went | after |
| --- | --- | --- | --- |
| a read, with both ends of the link | 135 to 137 | 144 to 146 | 141 |
| a write to one cell, once each | 337 | 365 | 356 |

The wrong guess was that one feature would stand out. In a node under the standard traffic, evidence for the judge is 1.2% of the samples, and history adds 1.1% to checkpoints.
In time, against aa98192 in the same run:

| | aa98192 | b8d6c61 |
| --- | --- | --- |
| `one-node` on B: requests for each second of the node's core | 11,477; 6,772; 6,894 | 11,733; 7,095; 7,684 |
| its p99.9, ms. Both refused about 30,000 requests in the last two | 547; 7,978; 7,589 | 1,147; 2,526; 3,309 |
| `latency --cells 30000 --rate 2500` on A: a read's p50 in mixed traffic, ms | 3.91; 3.87; 3.44 | 3.05; 1.94; 2.06 |
| the same with reads alone | 2.57; 2.33; 1.54 | 1.91; 1.83; 1.81 |
