# Three million cells on real machines

## What could be had

The aim was a machine for each of 180 nodes. Requests for that many were refused, and the cluster grew over an hour from 6
machines to 126. The final runs have the full number of nodes, cells, requests, sockets and previews, with two nodes
on each of 90 two-core hosts. The machines are virtual, their processors differ by up to a factor of two, and their
network is tunnelled through their own cores: on a gateway the tunnel cost about as much as the gateway did.

## The runs

All are `sluice bench quillwell --existing`, in place, with no watch, TLS between the parts and a 20 ms store.

| commit | hosts | nodes | rollout, s | p99.9 of waits, ms | what it showed |
| --- | --- | --- | --- | --- | --- |
| f9c491e | 13, ten with one core | 13 | 4.4, 4.1 | 286, 316 | a cutover is bound by the host's processor |
| 4f4a4a1 | the same | 13 | 4.5, 5.3, 5.3, 5.3 | 378, 303, 277, 272 | staggering the cutovers did not help |
| 1659cdd | 35 | 180 | none | | two gateway and two load machines ran out of ports |
| 667ba35 | 56 | 180 | 48.0 | 6,731 | the load generator sent requests up to 6 s late |
| 967993a | 52 | 180 | 45.7, 46.7, 46.4 | 266, 288, 335 | 194 requests refused in the third |
| bf31019 | 90 | 180 | 39.8, 42.0, 38.8 | 184, 236, 209 | all three count |

The last two rows differ in hosts as well as code, and the hosts probably explain most of the gain in waits.

## Bottlenecks, in the order met

1. **Telling the taker took longer than the store.** On one machine, a range's swap took 20 ms and its delivery 40 to 100 ms,
   because the last pack travelled with the lease. It now travels while the store works (f9c491e).
2. **Every range waited for all.** On one core, the ranges of a step closed together and were all done after about 200 ms.
   Closing them 2.5 ms apart for each core, and parsing indexes ahead (4f4a4a1), took p99 from 146 and 165 ms to 97 ms in
   the one run where it was noted. But p99.9 did not move, and steps got slower. The guess that the old node's work set the tail
   was wrong: a profile found it in the new node, [creating files](speed.md#a-handoff-on-one-core). The stagger was kept, and
   [helps now](speed.md#small-hosts).
3. **A power cut put the whole fleet on the first host back.** Twelve replacements started on one host, overloaded it, were
   taken for dead, and were replaced there again: 21,285 requests failed, though no promise broke. A host that is over its
   share now waits for the others (b3963f6, f66c69d).
4. **The balancer chased the hot set.** See [autoscale](autoscale.md#chasing-the-hot-set).
5. **The generator spun.** Some load machines were saturated whatever share they got, so slow machines and large notes were
   suspected first. A goroutine dump showed workers that owned none of a preview's 20 cells drawing arrivals without end (967993a).
6. **A hot cell was refused.** The hottest cell gets over 1,000 requests/s. After a stall of half a second its queue, times its recent
   pace, looked like over 3 s of waiting. That slow turns around a cutover set the pace is inferred, not traced. A young queue of a
   fast cell is no longer judged by its pace (bf31019).

The controller, the gate's evidence and the routes were never the limit: a step took about 215 ms, against 140 ms on one machine.

## Left as it is

- **A rollback is a whole rollout.** The bad canary's cells move first, but the other 179 nodes must also take the new release
  number, although they run the same program. Relabelling them in place would need a node to change its release, which the floor rests on.
- **The log is most of the bill.** At 55 writes a second for each node, an append carries 1.5 writes. Fewer, busier nodes would cost less.
  Waiting to fill a batch would too, and was not tried, since it adds to every write.

## The baseline on these machines

With TLS it did not stay up. On 35 hosts it was seeded, then gave up 44 nodes under traffic without a step. On 13 it lost 49 during seeding.
Its client opens a connection for each request in flight, so handshakes are the likely cause; that was not profiled. Without TLS and
with narrower seeding it rolled 13 nodes in 122 s and caused 790,000 store requests, where bf31019 took 3.26 s.

## Twenty nodes on a host

A later cluster had only nine hosts, of four cores, so 180 nodes ran twenty to a host (38c9ff6). In mid-rollout one host lost power. No promise broke, but
5,042 requests failed in that run, and the longest wait was 28 s. The first guess was that the emptiest host had been given every replacement. The events showed otherwise: a repair
may take a spare that the rollout has ready, the next twenty successors all happened to be on one host, and it took them all. That host then restored
330,000 cells beside its own, its nodes fell silent, and they were replaced in turn. A repair now takes at most one such spare from each host, and starts the others where there are fewest.

With that change (2a041b6) the same schedule of faults failed no request, and the longest wait was 8.1 s. It is one run, and where the successors happened to be was not controlled.

The p99.9 of waits there was 250 to 310 ms with or without a rollout, having been 115 to 241 just after the seeding. TCP's retransmission timeout was suspected, but the
gateways resent only 100 of 4.9 million segments in 50 s. The cause was not found.

## With lanes, tail objects and marks

On 37 machines: 20 hosts and 6 gateways of 8 cores, and 4 stores, 5 load machines and 2 controllers of 4. aa98192 took 23.7 to 25.5 s on machines like them.
Each row is a cluster of its own, freshly seeded. Every rollout counted, and no request failed.

| commit | one node a step, s (p99.9, ms) | `auto` | `--replace-hosts` | slow | S3-like | bill over a minute |
| --- | --- | --- | --- | --- | --- | --- |
| bb1401a | 12.3 (109), 10.7 (83) | 2.6 (139), 2.6 (165) | 14.7 | 28.2 (236) | 16.4 | $2,543 |
| 0ac7007 | 12.2 (114), 11.3 (87) | | 14.5 | 28.4 (212) | 15.5 | $2,589 |
| c68fd7b | 12.0 (90), 11.2 (85), 11.2 (96) | 3.2 (203), 3.5 (190), 3.0 (184) | 14.5 | 28.0 (195) | 14.8 | |

The first rollout after the seeding is the slowest, because it packs 3.5 GB of tails that the seeding left. A step takes about 60 ms here, against 40 on one machine:
these machines' round trip of 2 to 3 ms is paid several times in each. A saving of 5 ms a step between the two commits did not show.

A write's p50 was 37 and 45 ms in the two clusters, and a read's 4.6 and 5.3. Thirty previews under traffic, which may not use lanes, are a quarter of the bill.

With default settings a rollout took 46.8 s: 5 s of rehearsal, 10 s of watch, and then steps that are paced by evidence.
That was a guess, and wrong: [the rehearsal took 21 s](rehearsal-budget.md). That run made 111,000 store requests, not 22,000.
Each rollout adds a pack to every range, so all 8,192 probably passed the limit of eight together.

The [loss of a zone](losing-a-zone.md#at-full-size-it-got-worse) is the one thing that these runs found broken.

## 100,000 seeds

The same machines ran 100,400 seeds at 0ac7007 in three minutes. None lost a write or allowed two writers. Five broke a rule of the controller, which no run of a few thousand
had shown: three let a step begin without its claim or its evidence ([marks](marks.md)), one passed the canary's limit, and one moved a range whose migrations had not been rehearsed.
With those mended, the same 100,548 seeds passed at c68fd7b.

## Every scenario, at 4abd7d3

The same 37 machines' sizes, in one cluster. Faults were caused from outside, when a step asked for them. Each figure is one run.

**This cluster was slower than the earlier ones.** Steady p99.9 was 105 to 140 ms, and 319 over ten minutes, against about 65. A read's p50 was 14.5 ms against 5.
Hosts with as many nodes were from 20% to 80% busy. c68fd7b was not run beside it, so the machines' part and the code's are not known apart.

| step | seconds | p99.9, ms (just before) | counts |
| --- | --- | --- | --- |
| one node a step | 15.4, 14.3, 13.7 | 165 (139), 161 (120), 155 (121) | yes |
| `auto` | 3.72, 3.38, 3.71 | 199 (136), 209 (122), 205 (132) | yes |
| default settings | 51.7 | 139 (113) | yes |
| `--replace-hosts` | 22.1 | 191 (104) | yes |
| slow store | 31.1 | 309 (212) | **no** |
| S3-like store | 17.2 | 225 (180) | yes |
| `rollback`, from a finished rollout | 2.90 | 426 (253) | **no** |
| on 13 hosts and 4 gateways, which is 136 cores | 15.6 | 190 (158) | yes |
| `migration` | 111 | 1,643 (182) | **no**: 767 requests were refused for a long queue at their cell |

No smaller size than those 136 cores was tried. The migration began with three quarters of the nodes on 8 hosts, as the loss of every host had left them. Reading every cell back then migrated all 3,000,000.

The bill over ten minutes was **$3,267**. The lane is $1,288 of it and the previews' logs $686. Listings of packs and history, one of each for every range, are $356: that is the sweep that follows
the seeding, which recurs hourly and not every ten minutes. Packs and their leases are $306, partly the seeding's tails.

A release that fails every request was stopped in 1.3 s, with no cell and no failed request. One that fails on writes was stopped in 23 s, on 0.15% of the cells, after 22 failed requests, and rolled back in 0.72 s.

### The restore took back more than it was meant to

It restored the 100,000 harmed cells in 6.6 s, **and 380 others**. The checker found 2,606 violations of "acknowledged write lost", and 18 closed sockets. The bad release had had no traffic on those cells. But in the three
whose history we read, it had made one or two commits, about 30 s after the last traffic. That fits the sweep of a busy cell's expired answers. A restore takes every cell that the release wrote to, and loses its later writes, as
the manual says. So Sluice's own housekeeping can put a cell into a restore. At small size no cell had been busy enough. This is not mended. The fleet was seeded again, so that the faults had a clean record.

### Faults

No promise broke in these. The first five ran soon after that second seeding, when steady p99.9 was 270 to 1,030 ms.

| fault | longest wait, s | failed | other cells' p99.9, ms |
| --- | --- | --- | --- |
| a killed node | 1.33 | none | 738 |
| a node that only the controllers cannot reach | 2.46 | none | 593 |
| the relay killed; paused; cut off | 0.36; 0.66; 0.23 | none | 251; 452; 161, each below its steady figure |
| a host cut off, which had about 3 nodes | 3.0 | none | 121 |
| 7 of 20 hosts in mid-rollout, without the relay's | 8.9; 13.9 | none | 397; 929 |
| every host lost with its disk | 25.4, and healthy 9.4 s after the first was back | 1,437 | |
| every host killed and started again, with its files | 21.5, and 5.8 | 1,806 | |
| power loss on every store, which drops unsynced writes | 2.4 | none | |

The second loss of a zone came just after the reading back, with the stores on disks six times slower. The hosts' unsynced writes were dropped only at small size.

**After every host was lost, 8 of the 20 took 21 nodes each**, and eight took one or none. The hosts were back within 3 s, probably before the controller counted enough of them as absent to wait for the rest. When they
stayed away for 3 s more, the nodes were spread evenly. Then, after wiping every host, every cell was read back in 82 s, and 20.4 million requests passed the checker.

The same machines ran 100,508 seeds of the simulation without a failure. Seed 1296028 failed, by an error in the simulation's own check of the canary's limit.

## One machine, before and after

e2bbb72 and 4abd7d3 ran in turn, three times, on 32 cores. The host was contended in the first round.

| | e2bbb72 | 4abd7d3 |
| --- | --- | --- |
| `many-nodes --hosts 20 --cells 30000`, s (p99.9, ms) | 11.0 (75), 10.5 (54), 9.2 (55) | 10.7 (48), 10.0 (52), 10.3 (49) |
| the same at `--step-width auto` | 6.7 (448), 6.5 (251), 5.7 (231) | 6.0 (300), 5.9 (319), 4.0 (316) |
| `one-machine --cells 30000`, a second rollout, s | 1.18, 0.92, 0.84 | 1.19, 0.91, 0.99 |
| a write's p50 just after the seeding, ms | 36.8, 32.3, 32.6 | 28.3, 27.8, 28.1 |
| a killed node; a lost host, s | 0.91, 0.68, 0.63; 2.43, 2.44, 2.40 | 0.49, 0.53, 0.56; 2.21, 2.28, 2.25 |

So the work on [a step](step.md) did not shorten a rollout on one machine, and nor did it lengthen one. That suggests, but does not show, that the slower rollouts at full size were the machines'.

## Where the manual's figures come from

| figures | commit |
| --- | --- |
| rollouts, the bill and failures at full size | 4abd7d3; "earlier" and the plot, c68fd7b, and with default settings 0ac7007 |
| a lane's and the previews' shares of the bill | bb1401a and 0ac7007 |
| thirty million cells | 4e5d27a |
| bad releases, and rollbacks on 60 nodes | 7b0f18e ([corpus](corpus.md), [later releases](later-releases.md)) |
| one machine: the fast store, 180 nodes, a killed node and a lost host | 4abd7d3 |
| one machine: the other stores, relays, the leader, and the first release's waits | 385a9ce, beside aa98192; the zone, e604c4f |
| `one-core`; `heavy` | see [a request's cost](request-cost.md) and [a flood of writes](bulk-writes.md) |
