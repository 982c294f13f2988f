# Full size on HTTPS, with warm copies

One cluster of 37 machines with round trips of 3 ms, in three zones, with clients on HTTPS. fa2ef7c seeded it and was measured first. Every role was then
killed and started again at the newer build, without traffic, and a rollout replaced the apps. The checker followed over 50 million requests through all of it, and found no broken promise.
"897ba31" here has 699837f's fix to the supervisor as well.

## Rollouts

| | fa2ef7c | 897ba31 | 526524e |
| --- | --- | --- | --- |
| default settings, s | 39.0, 43.8 | 22.5, 22.6, 22.5 | 23.4, 22.9, 22.7 |
| their p99.9, ms | 2,476, 319 | 135, 100, 101 | 138, 121, 112 |
| no watch, s | 11.5, 10.8, 10.9 | 8.16, 7.79, 7.69 | 8.09, 7.82, 7.82 |
| `auto`, s | 3.48 | 3.54 | 3.65 |
| `--replace-hosts`, s | | 12.2, 10.1 | 8.74 |

The manual's other rows are from 897ba31. The [paced fetch](busy-machine.md) came between the last two columns. The first start took 0.27 and 0.35 s before it, and 0.40 and 0.54 s after,
so it probably costs 0.15 s. That puts the default settings at the edge of their target. [Trials beyond the budget](rehearsal-budget.md) did not show: p99.9 was 96 ms in the rehearsal and 100 in the watch.

Each `--replace-hosts` began just after seven hosts had come back empty. The first two moved some cells twice, since the fleet was being evened out meanwhile.

## Where the misses go

Each is one run's trace. Steps are means, in ms.

| run | steps, s | a step | append | order | catch-up | the rest, s |
| --- | --- | --- | --- | --- | --- | --- |
| no watch | 6.35 | 35.5 | 25.4 | 4.4 | 0.9 | 1.47 |
| S3-like store | 9.43 | 52.7 | 41.2 | 4.9 | 0.8 | 1.7 |
| slow store | 21.3 | 119 | 108 | 4.2 | 2.1 | 3.1 |
| one host 80 ms away | 10.0 | 56.1 | 35.4 | 9.0 | 4.9 | 2.2 |
| adding a column | 10.4 | 58.2 | 32.0 | 16.6 | 2.1 | 1.9 |

On the two slower stores, 179 appends in a row are 7.4 and 19.3 s. A step costs 10 to 12 ms beyond its append on every store, which is 2 s of each rollout.
The far host's own nine steps take over 220 ms each, since their order and append both cross the slow link. No other design has been tried for these three rows.

## A request

| µs | nodes | gateways | relay | all |
| --- | --- | --- | --- | --- |
| fa2ef7c | 810 | 278 | 27 | 1,115 |
| 897ba31 | 665 | 220 | 29 | 913 |

[On one machine](threads.md) the same changes took nodes from 541 to 355, a third. Here they gained under a fifth. No profile was taken, so the difference is unexplained. These runs
include checkpoints and sockets, which those did not. The newer one began within a minute of a rollout, while hosts were still fetching copies. Its bill had $110 a month of reads of leases, which the calculation for copies at rest does not.

## Losing a zone

Seven hosts were cut off a third of the way through a rollout, the relay's among them. Over 99.8% of the cells had a copy, and no request failed.

| | first run | second |
| --- | --- | --- |
| longest wait, s | 6.03 | 6.42 |
| other cells' p99.9, s | 2.6 | 4.3 |
| the generator's own lateness, p99.9, s | 0.9 | 2.8 |
| reads of packs | 3,136, of 122 MB | 1,316, of 20 MB |

[Without copies](losing-a-zone.md) takers read 5.3 GB in 200,000 requests, and users waited 9 to 14 s. So the storm is gone, and the target of 2.5 s is still far off.
In the first run, counted from the last step before the cut, replacements started after 1.0 s, and recoveries were ordered after 1.5 s. Takers then needed 1.3 to 1.6 s to read the log,
and 0.2 to 1.5 s more for their packs and swaps. Their read leases had run out by the time they had read. That accounts for 3.0 to 4.3 s.

The guess was that one swap would be all that follows the lease. With the relay lost, reading the lanes is the limit instead. The last 2 s, and the other cells' waits, were not traced.
Held requests make each client open new TLS connections, and the generator itself was late, so some of it may be the benchmark's. A zone without the relay was not measured.

## What failed

- A third cut gave no figure. It came before the benchmark had asked for it, so the step never saw its hosts go.
- When traffic starts, its clients all connect at once, and p99.9 is up to 4 s for some seconds, at fa2ef7c too. A warm-up of 10 s mostly outlasts that, and one of 6 s does not.
  The restore's p99.9 of 2 s equals the one before it, so that run says nothing new of the restore's own share.

## What the manual of 0.3.0 gave

The next table is from an earlier build, in which a step did not yet wait for every node.

| `sluice bench quillwell --existing` | target, s | seconds | p99.9, ms | 0.2.0, same machines, s |
| --- | --- | --- | --- | --- |
| `--steps rollout --watch 10s`, the default settings | 23 | **23.4**, 22.9, 22.7 | 138, 121, 112 | 39.0, 43.8; neither counted |
| `--steps rollout`, with no watch | 7 | **8.09, 7.82, 7.82** | 138, 127, 149 | 11.5, 10.8, 10.9 |
| the same, `--step-width auto` | 2.5 | **3.54, 3.65** | 225, **286** | 3.48 |
| `--replace-hosts`, just after a lost zone has come back | 9 | **12.2, 10.1**, 8.74 | 170, 115, 128 | |
| one host 80 ms away, its own cells included | a fifth more than with no watch | **12.2** | **328** | |
| `--store-latency 100ms --store-tail` | 22 | **24.4** | 239 | |
| `--store-s3-like` | 10 | **11.1** | 173 | |
| `--steps migration`, which adds a column | 12 | **12.3** | 218 | |
| `--steps rollback`, from a finished rollout | 3 | **3.30** | **342** | |
| `--steps restore`: exactly 100,000 harmed cells | 30 | 9.23 | **2,027**, as just before it | |
| † `--steps backfill`, which rewrites every row | a run that counts | 88.9 | **515** | |
| † `--steps fleet-migrate` after that backfill | 180 | **343** | **1,267** | |
| † the same after adding a column | 180 | 67.7 | 191 | |

A † marks a run on other such machines, over plain HTTP, from before the last change to the migration's pace. With no watch a step takes
about 35 ms, of which 25 are one append. While the benchmark's clients connect, in the seconds before a step is measured, p99.9 is up to 4 s.

In that build a request cost **913** µs of processor time by the kernel's count, against a target of 450: 665 in nodes, 220 in gateways and 29 in the relay
(`--steps steady --hold 65s`, one run). On the same machines 0.2.0 took 1,115: 810, 278 and 27.

The rest was measured on earlier builds, against the targets of their time. A release that fails every request was stopped in 1.3 s,
before it had a cell. One that fails writes reached 0.15% of the cells, and was rolled back in 0.7 s.

**Thirty million cells** on 1,000 nodes and 556 cores rolled in 29.6 s just after the seeding, and then in 9.8 and 10.3 s, at
`--step-width auto`. The target is 15. No request failed, but p99.9 was **520 to 605** ms, and over 300 without a rollout. Without
the 300,000 WebSockets it took 10.0 s, and counted.

### The store's bill

Ten minutes of that traffic (`--steps bill --bill-over 10m`) come to **$3,267** a month at S3 Standard's prices, against a target
of $3,000 and the first release's $95,700. They began just after the seeding, and $356 is for listings that come only hourly. They
do not reach the hourly work or seven days of history, which together cost $440 on simulated time
(`go test ./examples/notes -run Upkeep -hours 2 -v`), but include about $350 for packs. A lane costs $1,290, and 30 busy previews
$710. A fleet of under four nodes has no lane, and pays up to $650 for each busy node. That run did not yet
[record the ends of logs](../docs/store.md#an-empty-or-older-store), which by calculation adds about $180, nearly all of it for the previews.
Nor did it keep [warm copies](../docs/scaling.md#warm-copies). They read each new pack and lease once, which at the 233 of each that a node writes in a simulated hour adds at most $27.
