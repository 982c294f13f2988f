# Lanes follow bytes

**Problem.** A node could send its lane 16 MiB between two trims of its log, and trimmed every 15 s. A relay keeps untrimmed batches in memory, up to 256 MiB. So past 1 MB/s for a node, or 17 MB/s for a fleet,
nodes went to their own slots, at 25 PUTs a second each. An independent tester (a model) found that the bill then grew with the number of nodes.

## The floor

A slot has up to 1 MB, so 96 MB/s need 96 PUTs a second, which is a lane's timetable anyway. The limit was the relay's memory, and not its lane.

| option | verdict |
| --- | --- |
| More lanes, as the plan had it | Each leaves 100 slots a second, or makes writes wait longer. For the memory, 96 MB/s would need three to six. Not built. |
| A relay that holds 1.5 GB | A lane that loses its relay is read whole before any node is recovered. Not built. |
| The relay tells nodes when to trim | It would suit one heavy node among light ones a little better, and needs a new word on the wire. Not built. |
| **A node trims after 2 MiB, at most once in 2 s** | Chosen. A trim costs two PUTs, as 2 MiB do in the lane. It packs nothing, or packs would be a seventh as far apart and smaller. |

A full slot now also leaves at once, and a relay takes 32 MiB of unsaved batches, not 8. Those two were not measured by themselves.

## Result

96 nodes on one machine of 32 cores took 3,000 writes of 32 kB a second for 36 s, on a store of 20 ms, in turn with 0.3.0.

| | 0.3.0 | now |
| --- | --- | --- |
| PUTs a second | 1,311, 1,531, 1,433 | **253, 252, 251** |
| a write's p50, ms | 41, 34, 37 | 30, 30, 30 |
| its p99 | 2,519, 408, 1,043 | 41, 39, 39 |
| GB written to the store | 8.8, 7.1, 7.1 | 8.6, 8.6, 8.6 |
| the relay's peak, MB | 690 | 506 to 533 |

The target of 200 is missed. Lanes take 106 of those PUTs, trims 80, and packs with their leases 60.

**A longer run would cost more.** Nodes keep 16 MiB of tails, and had packed only two fifths of the bytes, into packs of 1.3 MB. Packing all of them at that size takes 150 PUTs a second, by calculation, and compaction adds its own.
Reaching 200 would take packs of several megabytes, and so tails of over 100 MB a node. Every failover would read those, and every handoff would stream them. That was not worth trying.

## What it costs

A full slot takes longer to save on S3 than a node's own small one. These are real writers and relays in virtual time, one run each, with a write's p50 and p99.9 in ms, and PUTs a second without trims.

| | own slots | the lane |
| --- | --- | --- |
| 96 nodes, the S3-like store | 51, 225; 2,179 | **92**, 253; 195 |
| 24 nodes, the same | 53, 224; 543 | 66, 178; 158 |
| 96 nodes, the slow store | 154, 465; 985 | 110, 300; 134 |

So on S3 such a fleet's writes wait 40 ms longer, and it saves about $26,000 a month. Each byte also goes to a tail object now, where some went straight to a pack.

One lane's memory lasts to between 130 and 260 MB/s, by calculation. Beyond that, and above 8 MiB/s for one node, nodes still use their own slots.
