# Pacing an import

## The problem

An import of 20,000 files should take at most 15 s, and requests should not notice it. It [took 7 to 8 s](one-sweep.md), but the p99 of writes to other cells rose from 33 ms to between 104 and 122.
A file's checks take about 4 ms of processor time, and the import puts about 50 MB a second into the logs. So the writes waited for the processor or for the log, and nobody knew which.

## The options

Commit 02c50f7b has four ways, and its `variants.sh` builds each. They ran in turn with its parent on a virtual AMD EPYC machine of 32 cores, with 8 nodes, a store of 20 ms and 500 writes a second
(`go test ./test/faults -run '^$' -bench CommandsForAllCells -benchtime 1x`). No write failed, and before each import their p99 was 33 or 34 ms.
Other tenants kept the machine's cores waiting in the first two rounds, and little in the third.

| pacing | import, s | writes' p99, ms | the longest, ms |
| --- | --- | --- | --- |
| as it was: a check for every two cores, so 16 on each node | 14.2, 15.5, 9.1 | 159, 160, 124 | 293, 368, 182 |
| **two checks at once on a node** | 11.4, 14.2, 9.0 | 59, 68, 47 | 142, 332, 70 |
| one check, and then a rest of half its time | 26.2, 28.0, 24.6 | 42, 45, 40 | 54, 78, 60 |
| 1,700 files a second for the fleet | 12.7, 13.1, 12.6 | 68, 142, 47 | 144, 262, 79 |
| that rate, and one check | 17.3, 18.3, 14.0 | 49, 49, 45 | 129, 99, 115 |

Two checks were chosen. The import was no slower, so the logs took as many bytes a second as before, and yet most of the added wait was gone. The writes had therefore waited chiefly for the processor:
each of eight nodes took half of the same 32 cores, which made 128 checks at once.

Both ways with one check are gentler, but miss the 15 s. A rate for the fleet protects nothing once the machine cannot keep up with it, as its second run shows, and it would hold a fleet of many hosts to one machine's pace.

## What is left

- Writes still notice an import: 47 ms against 34 in the quietest round. Even the slowest way left 40.
- On two nodes, where cores are idle, [the p99 is worse](figures-of-0.4.0.md#commands-for-every-cell): 109 to 129 ms against 44 to 46. In five runs on a busy machine, the long waits all came in one stall in the import's first half second.
  Afterwards most were under 65 ms. In one trace, the writes were waiting for a single append, which took 56 ms on one node and 71 on the other, in place of 21. Why that append was slow was not found.
- A profile of the checks shows no one cost to remove. Opening connections is a fifth of a node's time, and trying whether a column could be renamed nearly as much.
- The bound is for a node, so a host with many more nodes than cores can still be filled.
- A node of up to five cores has the pace that it had. A larger one that has its host to itself now leaves cores idle.
