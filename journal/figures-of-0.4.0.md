# Figures of 0.4.0

These stood in [the manual's figures](../docs/figures.md) until 0.6.0, against the targets of their time. "0.4.0", and figures that name no version, are from builds of shortly before or after that release, many beside 0.3.0.
The later ones have some of 0.5.0's changes, but few of its fixes. Each figure is from `sluice bench` with a 20 ms store, unless it says otherwise.
Several numbers in a place are separate runs, and **bold** missed its target. The S3-like store imitates S3, which has not been tried. A step of a rollout then took 35 to 40 ms.

Only [still earlier builds](figures-of-earlier-builds.md) have figures for the 100 ms store, `one-core`, `heavy`, `--step-width auto`, plain `releases`, `relays`, and healthy releases stopped in simulation, which missed its target.

## Three million cells

`quillwell` is 180 nodes, 3,000,000 cells with 13.4 GB of text, 40,000 requests/s, 30,000 WebSockets and 300 previews. It runs on
37 virtual machines: 20 hosts and 6 gateways of 8 cores, and 4 stores, 5 load machines and 2 controllers of 4. Such
machines differ in speed by up to a factor of two. Clients use HTTPS.

Two builds of 0.4.0 were measured. The earlier one, from before the last work on a request's cost, ran on machines that kept up, and no request failed.
Version 0.3.0 ran after it there, and not in turn with it. On other such machines, 0.3.0 took 27 to 31 s
at default settings and 11 to 15 s with no watch. [The journal](full-size-with-a-roll-call.md) says where the time goes.

| `sluice bench quillwell --existing` | target | 0.4.0 | 0.3.0 |
| --- | --- | --- | --- |
| `--steps rollout --watch 10s`, the default settings, s | 23 | **25.1, 26.5, 26.2** | **33.9, 35.0, 44.1** |
| its p99.9, ms | 250 | 97, 104, 110 | 148, 136, 107 |
| `--steps rollout`, with no watch, s | 8 | **11.4, 10.6, 10.3** | **16.1, 16.9, 23.9** |
| its p99.9, ms | 250 | 118, 87, 99 | 99, **256**, 103 |
| `--steps rollback`, s; its p99.9, ms | 3; 250 | **3.83; 587** | |
| `--steps lose-zone`, which cuts off 7 of 20 hosts: the longest wait, s | 2.5 | **4.94, 4.62, 3.96** | **4.65** |
| other cells' p99.9, s | 0.25 | **2.38, 2.29, 2.48** | **2.38** |
| the same, from when a request had a connection | | 0.89, 1.02, 0.84 | 0.99 |
| `--steps steady --hold 35s`: a request's processor time, µs | 500 | **751** | **716** |

The later build ran on two sets of **starved machines**, where other tenants took much of the processors' time. It lacked the rule that
answers of under 150 ms make no host slow, and it emptied hosts again and again. Each figure is one run. [The journal](full-size-of-0.4.0.md) has the causes.

| the same steps | target | first set | 0.3.0 there, in turn | second set |
| --- | --- | --- | --- | --- |
| time taken from the median host; from the worst | | 9 to 17%; 58% | | 12 to 33%; 65% |
| default settings, s; p99.9, ms | 23; 250 | **37.4**; 234 | **69.4; 405** | **169; 1,205**, and **458** requests got 503 |
| no watch, s; p99.9, ms | 8; 250 | **33.7; 342** | | **48.0; 920** |
| rollback, s; p99.9, ms | 3; 250 | **6.78; 746** | | stopped after **32** s |
| a lost zone: the longest wait; other cells' p99.9, s | 2.5; 0.25 | **14.4; 4.08** | | |

In that loss of a zone **5,021** requests failed, 4,066 of them because the load generator ran out of files.

These have no figure for 0.4.0 at full size: the later build's cost for a request, 100,000 requests/s, fewer nodes, the slow and S3-like stores, a host that loses packets,
the upgrade from 0.3.0, `fleet query`, migrations and a restore. [The journal](full-size-on-https.md) has earlier versions' figures for some of them.

![Waits and progress through the rollout at default settings on the first set of starved machines](../docs/quillwell.svg)

### Thirty million cells

**Sluice does not yet roll out at this size.** The target is 30 s at default settings, in a run that counts. The command is
`sluice bench quillwell --existing --nodes 1000 --cells 30000000 --rate 200000 --watch 10s`, which has 300,000 WebSockets. It ran twice on 125 virtual machines:
56 hosts of 8 cores, 30 for gateways and 12 stores of 6, 25 load machines of 4, and 2 controllers. Neither build had the rule of 150 ms.

| build of 0.4.0 | seeding, s | the rollout |
| --- | --- | --- |
| one in which each step waited a second for a report | 302 | had moved **15%** of the cells after 156 s. With `step: 50` from then on, it ended after **207** s, and **209,555** of 43 million requests failed. No promise broke |
| the later one above, on starved machines | 577 | had moved **no** cells after 169 s. One store process was overwhelmed, and [the fleet went down](../README.md#known-issues) |

The cells were not read back.

### The store's bill

The earlier build's `--steps steady --hold 35s` comes to **$3,365** a month at S3 Standard's prices, against a target of $3,000. That is one run of 48 s, soon after a rollback.
A lane is $1,280 of it, and the logs of 30 busy previews $690. It does not reach the hourly work or seven days of history, which cost an earlier version $440 on simulated time
(`go test ./examples/notes -run Upkeep -hours 2 -v`). A fleet of under four nodes has no lane, and pays up to $650 for each busy node.

## Bad releases

A model wrote [the held-out set](../internal/bench/corpus/sets/README.md) from public reports, without sight of the gate. It was run once, on a busy machine of 32 cores:
`sluice bench releases --steps corpus --set heldout --cells 200 --parallel 8`.

| measure | target | measured |
| --- | --- | --- |
| bad releases stopped | 9 in 10 | **22 of 25**, a miss. A write that drops one field, a lost index and a cache that only grows [got through](comparison.md) |
| of those, stopped before any user met them | 9 in 10 | 20 of 22 |
| harmless releases held or stopped | none | none of 11 |
| releases that change answers on purpose: judged bad; held | none; each | none of 4; all 4 |

These are also with [the comparison](../docs/comparison.md), on a machine of 32 cores. The first two are from `sluice bench releases --steps corpus --set develop --cells 200`,
on a busy machine. A model wrote that set, and the comparison was developed against it, so its first figure is an upper bound.

| measure | target | measured |
| --- | --- | --- |
| bad releases stopped; of those, before any user met them | 9 in 10 | 23 and 24 of 25, in two runs; all |
| harmless releases held or stopped | none of 100 | none of 220 runs of 11 releases, of which 110 ran on a slightly earlier build |
| releases that change answers on purpose: judged bad; held | none; each | none of 4; 3. The fourth only rewords refusals, which is no difference |
| `one-machine --watch 10s`: rollout, with the comparison; without | no slower | 16.4 to 16.5 s; 16.4 to 16.6 s |
| `many-nodes --watch 10s`: rehearsal on 180 nodes, with; without | 5 s | 5.35 to 5.39 s; 5.11 to 5.24 s |

## One machine

A virtual AMD EPYC machine of 32 cores ran both versions in turn. Five clusters ran at once, each on cores of its own. Every run counted.
Each command follows `sluice bench`, with `--settle 0s --warmup 3s`. For `one-machine` and `one-cell`, add `--steps seed,steady --hold 8s`.

| command; cores | measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| `one-machine --cells 10000`; 6 | a write's p50, ms | 28 | **28.1, 28.3**, 27.8 | **28.3, 28.3, 28.1** |
| | a read's p50, ms | 1 | **1.04, 1.16**, 0.95 | **1.12, 1.17**, 0.98 |
| | requests for a core's second | | 3,140, 3,107, 3,320 | 2,777, 3,278, 3,784 |
| the same with `--store-s3-like` | a write's p50, ms | 51 | 35.3, 35.3, 34.6 | 35.3, 34.6, 34.6 |
| | a read's p50, ms | 1 | 0.97, **1.11**, 0.97 | 0.99, 0.97, 0.93 |
| | requests for a core's second | | 3,202, 2,882, 3,552 | 3,939, 3,630, 3,954 |
| `one-cell`; 6 | writes answered a second, of about 2,000 sent. None failed | all | 2,012, 2,022, 1,995 | 2,027, 2,012, 2,031 |
| | writes for a core's second | | 2,505, 2,720, 2,696 | 2,287, 2,279, 2,344 |
| `one-socket`, whose store takes 30 ms; 6 | messages a second | 2,000 | 6,833, 6,949, 7,268 | 5,979, 5,869, 6,243 |
| | a signal's p99, ms | | 4.9, 4.2, 1.8 | 12.1, 13.8, 65.7 |
| `preview`; 2 | until a new preview answers, s | 2 | 1.28, 0.95, 0.94 | 0.97, 1.04, 1.06 |
| | waking it, s | 1 | 0.23, 0.22, 0.22 | 0.24, 0.23, 0.23 |
| | its store requests while asleep | none | none | none |
| `bad-release --cells 10000 --rate 2000 --steps seed,failing-writes,kill-leader`; 10 | until a release that fails writes is stopped, s | | 8.31, 6.85, 7.37 | 6.35, 5.98, 5.94 |
| | cells that it reached | 2% | 0.59% | none |
| | requests that it failed | | 25, 60, 34 | none |

Version 0.4.0 is [slower than 0.3.0 for one busy cell](one-busy-cell-slowed.md). By the medians, a socket carries 14% fewer messages, and a core does 15% fewer writes.

## Commands for every cell

One machine of 32 cores, a store of 20 ms, and 500 writes a second to other cells, of which none failed. Each cell is made from a file of 8 kB. From
`go test ./test/faults -run '^$' -bench CommandsForAllCells -benchtime 1x -bulk-cells 100000 -bulk-nodes 16`.

| command | 1,000 cells on 2 nodes, s | the writes' p99 there, ms | 100,000 on 16 nodes, s | the writes' p99 there, ms |
| --- | --- | --- | --- | --- |
| none | | 46, 44, 44 | | 34, 34, 34 |
| `fleet import` | 1.6, 1.8, 1.8 | **129, 126, 109** | 44.3, 37.7, 37.0 | **84, 60, 57** |
| `fleet query --into` | 0.13, 0.15, 0.13 | 45, 45, 46 | 0.80, 0.80, 0.80 | 58, 52, 55 |
| `fleet mail` | 7.2, 7.2, 7.2 | 52, 44, 44 | 26.8, 26.6, 26.6 | 36, 35, 34 |
| `fleet restore --at --where`, which reads every cell and takes half | 2.2, 2.2, 2.1 | 53, 48, 48 | 5.7, 5.8, 5.8 | 80, 62, 66 |

Requests should not notice an import, and [they do](pacing-an-import.md). The longest write took 230 ms. An earlier build imported 20,000 cells on 8 nodes in 11.4, 14.2 and 9.0 s, where the target is 15.

A query of 3 million cells, whose target is 60 s, has not been run.

## Questions and the feed

One machine of 32 cores on a contended host, 8 nodes, a store of 20 ms, and about 1,700 writes a second that each ask and emit. These are the ranges of six runs of
`go test ./test/faults/across -run '^$' -bench AcrossCells -benchtime 1x`. No write failed.

| ms | target | p50 | p99 |
| --- | --- | --- | --- |
| a read | | 1.0 to 5.0 | 8 to 33 |
| a read that asks a cell which is written twice a second | a read's wait and one more hop | 1.6 to 7.8 | 27 to 61 |
| from the start of a write until the consumer has its entry | 2,000 at p99 | 79 to 99 | 136 to 229 |
| the same during a deploy | 2,000 at p99 | 76 to 95 | 134 to 408 |

## 180 nodes on one machine

`sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 3s --steps seed,rollout`, on that machine, in turn with 0.3.0. No request failed.
The targets are for full size, where the nodes do not share 32 cores. [The journal](roll-call.md) has the parts of a step.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| a rollout with no watch, s | 8 | 9.66, 9.79, 10.3 | **9.13, 9.56, 9.43** |
| its mean step, ms, of which 23 or 24 are the append | | 42.3, 42.2, 46.2 | 39.7, 42.0, 39.9 |
| p99.9 of waits, ms | 250 | 82, 57, 66 | 76, 73, 84 |
| the leader's processor time, s | | 11.3, 11.5, 11.8 | 5.95, 6.18, 5.88 |
| a rollout at default settings (`--watch 10s`), s | 23 | 26.1, 24.3, 23.5 | **24.9, 24.4, 23.7**, with the comparison |
| its p99.9, ms | 250 | 114, 103, 54 | **405**, 72, 54 |

At 2,000 requests a second and with no watch, the leader used 3.6, 3.4 and 3.2 s for `--nodes 100`, and 12.4, 22.4 and 10.6 s for 400. That is 3.5, **6.5** and 3.3 times as much, where the target is 4.
In the runs with 405 ms and with 22.4 s, other tenants took much of the machine's processor time, and neither counted.

These are from a later build, in turn with 0.3.0, and no request failed. The S3-like runs had 2,000 requests a second, and shared the machine with another such cluster. [The journal](roll-call.md) says where the time goes.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| a rollout with `--store-s3-like` and no watch, s | 11 | **12.2, 11.6, 12.2** | **12.8, 11.6, 11.7** |
| its p99.9, ms | 250 | 178, 91, 103 | 120, 83, 123 |
| a rollback (`--steps seed,rollout,rollback`), s | 3 | **5.41, 4.22, 3.50** | **4.49, 3.65, 3.17** |
| its p99.9, ms | 250 | **1,429, 1,080, 824** | **1,147, 682, 668** |

## One busy cell

200 clients send one cell distinct reads for 4 s, beside 50 writes a second. Its node has 2 or 8 cores, and the store takes 20 ms. A read computes for about 2.3 ms, or sleeps for 2 ms.
Both versions ran `go test ./test/heavy -bench ABusyCell -benchtime 1x -node-cores 8` in turn. No request failed, and no read was stale.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| reads that compute, a second, on 2 cores; cores used | 1.6 cores | 407, 413, 413; **1.0** | 842, 869, 859; 2.0 |
| the same on 8 cores | 6.4 cores | 404, 407, 406; **1.1** | 3,130, 3,390, 3,377; 7.7 to 7.8 |
| reads that sleep, a second, on 2 cores | 5,000 | **408, 411, 413** | 5,353, 5,872, 5,854 |
| the same on 8 cores | 5,000 | **408, 412, 407** | 5,654, 6,695, 6,809 |
| the cell's writes meanwhile, p99, ms | | 521 to 575 | 47 to 84 |

With [nearly twice the reads](reads-on-snapshots.md) that 8 cores could serve, 7 to 13% of the cell's writes were refused too.

## A large cell

A cell gets 20 small writes a second while it grows by commits of 16 MB, is inspected, gets a new release and is drained to another host. The files and the store of 20 ms are in memory.
The command is `go test ./test/heavy -bench ALargeCell -benchtime 1x -cell-mb 3900`. Both versions ran in turn, on 32 cores.

| a write's longest wait, s (target 2) | 1 GB: 0.3.0 | 0.4.0 | 3.9 GB: 0.3.0 | 0.4.0 | 16.5 GB: 0.4.0, once |
| --- | --- | --- | --- | --- | --- |
| as the cell grows | **6.0, 2.7, 2.6** | 0.78, 0.60, 0.58 | **25, 12, 13**, and 38 to 303 got 503 | 0.81, 0.57, 0.57 | 1.13 |
| during `cell inspect` | **3.8, 2.04**, 1.9 | 0.04, 0.03, 0.05 | **5.4, 5.4, 5.0** | 0.03, 0.03, 0.03 | 0.02 |
| during the rollout and the drain | 0.05, 0.05, 0.03 | 0.03, 0.04, 0.05 | cut short, 0.03, 0.06 | 0.04, 0.05, 0.03 | 0.07 |

Growing to 16.5 GB took 441 s. A second such run had its files and store on a disk, and `-disk-gib 2`. It **had not finished growing** when it was [stopped after 560 s](cells-of-16-gib.md), and gave no waits.

A scan of 1 GB from the node's disk takes 3.3 to 3.5 s (`-bench AColdScan`). That is [a quarter longer](reading-ahead.md) than with the kernel's read-ahead.

## Long messages

16 clients send messages at once to one node, which saves them, before and after a rollout. Each arrived whole and once. 0.3.0 takes none of over 1 MiB.
These are the ranges of three runs of `go test ./test/heavy -bench LongMessages -benchtime 1x -message-mib 32`, with files in memory.

| each message | MB a second | its median wait, s | other cells' writes, p99, ms | peak memory of 2 GiB: the gateway; the node, MB |
| --- | --- | --- | --- | --- |
| 8 MiB | 146 to 351 | 0.3 to 0.7 | 65 to 289 | 502; 953 |
| 32 MiB | 107 to 136 | 2.0 to 3.6 | 188 to 354 | 1,455; 982 |

## Equal schemas

A request's processor time in µs, after a later migration has added to 1,500 cells of uneven size. The target is a tenth more than without.
Both versions ran `go test ./examples/notes -run '^$' -bench Schemas -benchtime 6s` in turn, on 4 cores.

| the migration adds | to `notes`: 0.3.0 | 0.4.0 | to 20 more tables: 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| nothing | 164, 157, 148 | 169, 166, 172 | 154, 153, 159 | 175, 169, 182 |
| a table | **322, 420, 342** | 165, 159, 184 | **528, 706, 523** | 164, 172, 183 |
| an FTS5 table | **476, 615, 462** | 150, **183, 192** | **793, 990, 852** | 161, 180, 190 |

In [other runs](equal-schemas.md), FTS5 cost **3 to 19%** more. With nothing added, a request costs 7 to 14% more than in 0.3.0, by the medians.

## A large audience

One cell has 30,000 WebSockets, over four gateways and plain HTTP, and is sent ten broadcasts a second for 10 s. Its node also serves 200 reads a second of other cells.
All ran on that machine, in turn with 0.3.0. `sluice bench audience` times one gateway's share.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| broadcasts that the cell took, of 101 | | 47, 46, 59 | all |
| a broadcast's way to its clients, p99, ms | 250 | 732, 662, 557 | 100, 95, 89 |
| the same while the cell moves, and the longest | | 1,375, 781, 896; 1,410 | 360, 262, 266; 1,190 |
| other cells' reads, p50 and p99, ms | 1.5 and 3, as without | 10 to 12; 109 to 138 | 1.9 to 2.3; **26 to 31** |
| the node's processor time, s | | 58, 63, 65 | 1.7, 1.7, 1.6 |

Other cells' requests share the gateways, each of which writes to 7,500 clients. These runs predate the gateway's waking those a few at a time.
On one gateway with scripted nodes, [that](crowds.md) took other cells' p99 from 45 to 48 ms down to 7.

## TypeScript

The notes app in Go, and its twin on Hono and Node.js 24, on that machine. [The journal](cost-of-typescript.md) has the commands, each run, and workerd beside them.

| measure | target | Go | TypeScript |
| --- | --- | --- | --- |
| a node's processor time for a request, at 1,000 a second, µs | 2.5 times Go's | 370 to 377 | 883 to 938 |
| the same at 220 a second, with the machine two thirds busy | | 461 to 503 | **1,475 to 1,498** |
| a rollout of one node at 4,000 a second, with no failed request, s | equal | 1.63 to 1.69 | **2.17 to 2.36** |
| the longest wait in that, ms | | 88 to 97 | 221 to 484 |
| from a save until `sluice dev` serves it, in a new app, ms | 1,000 | | 472 to 652 |
| the longest wait beside an endless loop (`BenchmarkBesideALoop`), ms | 250 | | 124 to 136 |

## More data than disk

1,000 cells of 1 MB lie on four nodes with 64 MiB of disk each, without warm copies. These are the store's counts, from one run each.

| read from the store | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| a rollout in place, without traffic | 1% of the disks | 57 to 90% | 0 |
| one that adds a column; its rollback | 1% | 155% | 0; 0 |
| a random row of 4 kB, at 100 a second | 64 kB, in no more requests | 422 kB in 1.65 | 39 kB in 1.68 |

`sluice bench agents --cells 20000 --nodes 4 --hosts 4 --rate 500 --turnover 0` has traffic and warm copies. Each size ran once, and counted. These are all the reads of packs
during a step, but for those of merges, in percent of the disks. The target is 1%. [Most are warm copies fetching what was lately written](disk-cache.md).

| cells; disks | a rollout | one that adds a column | its rollback | 0.3.0 |
| --- | --- | --- | --- | --- |
| 20,000; 130 MB | **3.8** | **1.5** | **3.3** | 77 to 466 |
| 60,000; 470 MB | **1.8** | **1.1** | **4.0** | 69 to 396 |

## Hot nodes and spikes

Nodes have one core each, on one machine of 32, with plain HTTP. Each version ran three times, in turn.
In the first case, one node of four gets 150 reads a second that compute for about 7 ms, and the others as many cheap ones, for 30 s.
In the spike, reads of 2 ms rise from 130 to 1,300 a second in 10 s and stay there for 20 s. That fleet has 2 nodes, may grow to 8, and has no warm copies.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| the hot node: until its cells' median wait is under 100 ms, s | 15 | never | 8, 8, 8 |
| the spike, with 4 MB of cells: refused | under 1% | 0, 0.7%, 0.7% | none |
| the same with 1 GB | under 1% | 32%, 33%, 30% | none |
| the longest wait with 1 GB, ms | | 1,879, 1,877, 1,825 | 380, 369, 444 |

Those two nodes begin at about a quarter of their aim. A tenfold spike on nodes that are at their aim has not been measured.

## Routes and splits

Both versions ran in turn. [The journal](quick-relief.md) has the method, and `go test ./test/heavy -bench 'Routes|Splits' -benchtime 1x -nodes 32` runs similar cases.

| measure | nodes | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| leases read for each letter, in the 10 s after a rollout | 8 | 0.53, 0.55, 0.55 | 0.03, 0.04, 0.03 |
| | 32 | 0.93, 0.93, 0.93 | 0.05, 0.04, 0.05 |
| from growing a fleet of one node until it has 16 ranges for each, s | 16 | over 45 | 14, 13, 14 |
| | 64 | over 45, with 192 of 1,024 by then | 28, 28, 28 |

## Failures

The longest wait in seconds, from the runs under [One machine](#one-machine). No request failed. The first two rows are from
`sluice bench failover --cells 10000 --rate 2000 --steps seed,kill-node,lose-host` on 8 cores, and the others from `bad-release`.

| fault | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| a node is killed | 0.5 | **0.62**, 0.49, **0.52** | **0.51, 0.51**, 0.47 |
| a host is lost | 2 | **2.26, 2.39, 2.26** | **2.10, 2.11, 2.14** |
| the leader is killed | | 0.05, 0.04, 0.04 | 0.04, 0.05, 0.04 |
| until there is a new leader | 5 | 3.38, 3.11, 3.27 | 3.14, 3.37, 3.46 |

`sluice bench zone --cells 20000 --rate 2000 --steps seed,lose-zone` cuts off 7 of 20 hosts in mid-rollout. It ran on 24 cores of a virtual machine that often had to wait for its processors, most of all in the first run. No request failed.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| the longest wait, s | 2.5 | **5.88, 2.81, 3.27** | **2.82, 2.70, 2.64** |
| other cells' p99.9, ms | 250 | **1,502**, 145, 227 | 191, 135, 101 |

An earlier build of 0.4.0 [had longer waits](figures-of-earlier-builds.md) with 20,000 cells.
At full size, 0.4.0 has only [lost a zone](#three-million-cells). [The journal](full-size.md) has the other faults at that size, for an earlier version.

## A sick store

Each step of `sluice bench sick-store --cells 2000 --rate 300` ran in a cluster of its own, on that machine, in turn with 0.3.0. A trouble lasts 30 s. Times are the longest wait, in seconds.

| the store | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| takes 2 s a call | all are answered | 30, 29, 30: until it was quick again | 3.9, 4.1, 4.1 |
| takes 5 s | all are answered | 33, 33, 33 | 12.3, 13.0, 12.6 |
| throttles half of all calls | | 1.9, 0.4, 1.5 | 2.8, 0.4, 3.1 |
| has been away for 10 s | refused in 1 | 20, 20, 20: until it was back | 0.90, 0.89, 0.91 |

Requests failed only in the last row, and only now: about 6,900 in each run got 503.

A rollback from a release that floods the store moved every cell in 3.4, 2.7 and 1.1 s, where the target is 5. Version 0.3.0 took 3.3, 2.0 and 2.3 s. That is on four nodes: `go test ./test/e2e -run FloodsTheStore -v`.

## Heavy writes

96 nodes on that machine took 3,000 writes of 32 kB a second for 36 s, in turn with 0.3.0. [The journal](lanes-follow-bytes.md) says why a longer run would make about 100 PUTs a second more, and why such writes wait 40 ms longer on S3.

| | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| PUTs a second | 200 | 1,311, 1,531, 1,433 | **253, 252, 251** |
| a write's p99, ms | | 2,519, 408, 1,043 | 41, 39, 39 |

A backfill of every row counted in three runs of three, as in 0.3.0 (`sluice bench one-machine --nodes 30 --hosts 10 --rate 6600 --limits '{cores: 1}' --settle 8s --warmup 2s --steps seed,backfill`).
Its p99.9 was 51 to 56 ms in both. It took 22.0, 20.9 and 21.6 s, against 21.3, 21.7 and 20.7. [Most of that is the rehearsal of every cell](cost-of-a-backfill.md).

## A slow host

Hosts are network namespaces on that machine, with a store of 8 ms. One of four hosts is slow for 25 s, at 120 requests a second. 0.3.0 neither names nor empties it.
[The journal](slow-hosts.md) has the method, and `sluice bench slow-host` causes the first fault.

| fault | named, s (target 5) | empty, s (target 20) | failed, of 3,000 | failed in 0.3.0 |
| --- | --- | --- | --- | --- |
| it runs for a fifth of each second | 4.3, 4.2, 4.0 | 5.1, 5.0, 4.1 | none | none |
| its disk stalls for 2 s at a time | 3.8, 4.3, 3.7 | 4.6, 4.6, 4.8 | none, in four later runs on a busy machine | 297, 344, 361 |
| 12 busy loops share its core | 4.0, 3.6, 3.6 | 6.5, 6.5, 5.1 | none | 222, 185, 207 |
| 4 busy loops share its core, and no wait is over 0.12 s | **never, never, 14.5** | **never, never,** 14.9 | none | none |

A host is named only once its users wait far longer than others, which explains the last row.
No sound host was named in one run of 33 minutes, with 2,000 requests a second, two rollouts, and six hosts that shared four busy cores.

A rollout with no watch, over 60 nodes on 10 hosts at 1,000 requests a second, in seconds. No request failed. The first and last rows for 0.3.0 are from earlier runs of the same script.
`go test ./test/faults -run BeginsToLose -long -v` times those two cases, at 700 requests a second.

| one host | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| is sound | | 3.6, 3.4, 3.5 | 4.1, 4.1, 4.2 |
| has been losing a tenth of its packets | a third more | 15.6, 19.2, 19.3 | 4.2, 3.8, 4.4, and no wait was over 70 ms |
| begins to lose them at the deploy | a third more | 15.8, 24.6, over 25 | 4.9, 5.3, 5.5. The longest waits were 0.2, 0.4 and **2.5** s |

When 8 hosts with 24 nodes restarted 0.4 s apart, no request failed. Version 0.3.0 is quicker, because [it does not wait for the last hosts](homecoming.md).

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| from the last host's start until all held requests are answered, s | 3 | 2.5, 1.9, 2.2 | **3.4, 3.7**, 2.7 |
| nodes on a host afterwards, in every run | even | **0 to 6** | 3 |

## Following requests

Processor time for each request in µs, in three runs, on a virtual AMD EPYC machine of 32 cores. `notes` gets 5,000 requests a second, of which a quarter write. The command is
`go test ./test/e2e -run '^$' -bench FollowingRequests -benchtime 30000x`. Runs of one build differ by a tenth or more, which hides the cost of ids.

| with | gateway | nodes | supervisor |
| --- | --- | --- | --- |
| a build that has no ids | 177, 181, 194 | 240, 240, 261 | 3, 3, 4 |
| ids, which is the default | 180, 191, 194 | 238, 263, 266 | 3, 3, 3 |
| ids and the access log | 195, 198, 196 | 244, 250, 248 | 3, 3, 3 |
| ids, and 1% of requests traced | 188, 206, 197 | 246, 283, 259 | 6, 6, 5 |
| ids, and every request traced | 212, 233, 222 | 270, 326, 290 | 64, 76, 68 |

## A lightly loaded node

`sluice bench cost --nodes 4 --cells 67000 --rate 888 --warmup 5s --hold 35s` gives each node the rate and the cells that it has in `quillwell`. Twelve such clusters ran at once
on a virtual AMD EPYC machine of 32 cores. [The journal](cost-of-a-node.md) says what each change gained. The target, 500 µs with the gateways and the relay, is for [full size](#three-million-cells).

| measure | 0.4.0 without its tuning | 0.4.0 |
| --- | --- | --- |
| a request's processor time in nodes, µs | 615, 658, 567 | 479, 496, 442 |
| a write's p50, ms | 27.8, 28.1, 27.5 | 27.8, 27.8, 27.5 |
| p99.9 of waits, ms | 36, 36, 35 | 36, 39, 35 |
| the largest node's memory, MB | 328, 322, 332 | 328, 313, 345 |

Half of the gain needs Linux 6.5 or later. Some more needs transparent huge pages, set to `madvise` or `always`.
