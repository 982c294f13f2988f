# Only the threads that the load needs

**Problem.** At full size a node has 222 requests a second, and the cluster spent 960 µs on each. [Earlier tuning](request-cost.md) was on a saturated core,
where a request costs 170 µs. In `perf record -g` of lightly loaded nodes, 47% of the samples were system calls: 20% futexes, 13% the sleeps of Go's monitor thread,
and only 7% reads and writes. Each time that one goroutine readies another, Go wakes an idle thread, which finds nothing to do.

## Measuring

Times are from a virtual machine of 32 AMD EPYC cores that ran nothing else. Four clusters ran at once, on 8 cores each, with their files in memory:
`sluice bench cost --hosts 1 --nodes 9 --cells 30000 --rate 2000 --settle 0s --warmup 5s --hold 23s`. Each variant was a switch in one build. The gateway
had a third of the rate that it has at full size, and the relay a twentieth of the nodes, so both cost more for a request here. The runs are short for checkpoints and compaction to show.

## What is there to gain

The first series fixed the number of threads. Figures are µs for a request. Its first round is left out: the machine's own host was overloaded, and all four variants missed the limits on waits.

| variant | nodes | gateway |
| --- | --- | --- |
| 21cecb0, with HTTPS | 699, 762, 704 | 339, 360, 339 |
| with plain HTTP | 684, 683 | 266, 266 |
| direct reads in nodes | 563, 564 | 328, 333 |
| two threads | 652, 636 | 268, 263 |
| one thread | 494 | 196 |
| one thread and direct reads | 408 | 202 |
| the same, and a link that does not gather a batch | 380, 370 | 189, 185 |
| all threads, and such a link | 718, 715 | 346, 343 |

A second thread brings back most of a node's cost, so the aim is exactly one. On one thread a hop between goroutines wakes nobody, which is why the hops of the link and the node
were left alone: running a request where it was read would have let one handler hold up its link. Gathering costs nothing that stands clear of the noise.

**One thread for good is wrong.** In that overloaded round, the two clusters with one thread had a p99.9 of 4.6 and 4.8 s, and the others 0.5 and 1.1 s.

## The choice

`internal/base/threads` looks at the process's time every 20 ms, and sets `GOMAXPROCS` so that threads are 40% busy. One full tick, a late look or a lasting queue brings all of them back.

- **Go changes `GOMAXPROCS` only between collections.** So a process keeps a thread for each 64 MiB that a collection scans.
- **A handler that computes** holds up the only thread until it is preempted. The node then keeps all threads for 200 times as long as the look was late.
- **An order of the controller** brings all threads at once, since a rollout waits for it.
- **An idle process** is looked at once a second and keeps all threads. The looks were 1% of a node's profile, besides the waking.
- **Direct reads** were unsafe in a node, because a sleeping monitor thread preempts nothing. It wakes for every timer, so the looks make them safe.

## Each change's own gain

The second series turned one thing off at a time. Its first round is left out, for the same reason.

| variant | nodes | gateway | with the relay |
| --- | --- | --- | --- |
| **everything** | 354, 354, 358 | 201, 194, 198 | 627, 618, 629 |
| fixed threads, and so no direct reads | 541 | 283 | 888 |
| no direct reads | 445 | 256 | 771 |
| no `base/direct` at all | 462, 463 | 258, 264 | 791, 802 |
| `net/http` in place of the front, which now speaks TLS | 345 | 232 | 647 |
| a timer for each request in place of `clock.Alarms` | 360, 349, 354, 347 | 200, 197, 199, 201 | 632, 613, 627, 623 |

The round that was left out had the same order: 740 with everything, 1,077 with fixed threads, 904 without direct reads and 772 without the front.
The machine was faster in this series than in the first, so the two do not compare. `base/direct` and the front earn their places, though the front does nothing for HTTP/2.
`clock.Alarms` gained nothing, and was removed. `rpc.Line` is not on a request's path, but stays: with 90 nodes the controllers used 0.10 to 0.12 cores with it, and 0.14 to 0.15 without.
Rollouts there took 4.2 to 6.6 s with it and 5.3 to 6.6 s without, which is no clear gain.

Seeding, which is a burst, took 4.8 to 5.4 s, and 5.3 to 5.6 s with fixed threads. A cluster's second rollout took 1.05 to 1.15 s, and 1.12 to 1.17 s. Its first did not count in either
variant, with a p99.9 of 0.4 to 2.3 s against 0.8 to 2.9 s. That was not explained.

## A busy process keeps all its threads

At first the threads were fitted to any load. `one-node --https --cells 20000 --rate 6000 --limits {}`, on 16 cores, showed the price in three rounds.

| threads | node + gateway, µs | p99.9, ms |
| --- | --- | --- |
| fitted to any load | 434, 458, 412 | 138, 209, 97 |
| fixed | 532, 537, 495 | 56, 47, 46 |

A rollout has only 250 ms to spend, so a process that needs over two threads now has all, and keeps its direct reads. The likely cause is collections, during which no thread can be added.
That was not confirmed, and **the limit itself was not timed**. A gateway at full size is that busy, so it gives up this gain. So does the one with 11,000 sockets below, which was measured before the limit.

## The roofline

These shares are from a profile with one thread and direct reads, scaled to the figures above.

| part | node | gateway |
| --- | --- | --- |
| the kernel: waking, reads and writes | 55 | 60 |
| the app's handler, with its SQL and JSON | 65 | |
| the rest of the session: finding the cell's bytes, `BEGIN`, the recorded answer, `COMMIT` | 75 | |
| Go's monitor thread | 25 | 2 |
| everything else, in which no part stands out | 135 | 135 |

The first two rows, 180 µs, are the roofline at this shape. The aim of 450 µs for the whole is **not met** here. What is left is code whose data is cold each time that it runs.
The next gains may be a direct read of packs, which still wakes the monitor thread, and fewer timers in the log's writer.

## Quiet sockets

With 11,000 on a gateway, something stalled every second or two. Each socket's poll had a goroutine that woke every second to see whether its node was silent, and those of
sockets that had opened together woke together. One timer now looks at each node. A socket also kept the goroutine of its handshake, with a stack of 16 KiB, the request and `net/http`'s buffers.

`sluice bench idle-sockets --warmup 4s --hold 25s`, twice each. Each row adds to the one above, and a collection is the run's last.

| variant | gateway's cores | its peak memory, MB | live heap and scanned stacks, MB | a collection's marking, ms of processor | its longer pause, ms |
| --- | --- | --- | --- | --- | --- |
| before | 0.44, 0.42 | 880, 918 | 312 + 100, 302 + 89 | 625, 799 | 0.09, 0.35 |
| threads follow the load | 0.31, 0.30 | 890, 907 | 312 + 100, 305 + 91 | 492, 944 | 1.8, 0.34 |
| polls are supervised by node | 0.20, 0.22 | 854, 860 | 303 + 94, 302 + 94 | 499, 560 | 0.08, 0.17 |
| **a new goroutine, and buffers of 1 KiB** | 0.21, 0.20 | 635, 604 | 195 + 67 | 327 | 0.08 |

The last row's other collection came while the sockets were closing, and paused for 8.9 ms. By heap profiles and the stacks' size, a socket over TLS went from about 50 KB to 32 KB, of which its two goroutines have half.
p99.9 of waits was 34 to 38 ms in every row, so **this workload did not show the stall itself**, only the work that is its likeliest cause. The collector's pauses were a wrong guess.
100,000 sockets were not tried: the machine allows a process 20,000 descriptors.
