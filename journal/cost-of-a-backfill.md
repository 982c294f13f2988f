# What a backfill costs

**Problem.** A backfill over 30 nodes took 24 to 28 s, against 22 to 23 in 0.3.0.

Three quarters of each step is the wait for `cells_rehearsed`: a holder has its cells tried one by one, and rests in proportion. So the cost of one trial sets the time.
In a profile of the successors, 31% went to listing the cell's columns, by which a migration that only adds is told from one that changes. Of that, 12 points were the loading of the schema, which is needed anyway.
Most of the rest compiled a query over `pragma_table_info`, twice for each cell. A plain `PRAGMA` does the same. In `BenchmarkBackfill` that part fell from 35% to 19%.

[The rollout now takes as long as in 0.3.0](figures-of-0.4.0.md#heavy-writes). That version had the same query, so this pays for the slowdown and does not explain it. We expected to end up faster, and did not.
The timed build also had the next change, and the two were not timed apart.

## Trials on a node that serves

Cells that were written since their trial are tried by their taker, just after the handoff. It ran them back to back, while its requests were migrating their own cells. It now rests after each, and for longer if requests wait.

These are from four nodes of one core, each with 16,700 cells and 222 requests a second, as at full size. Each ran once, on a machine with a load of over 100, so they show only the direction. Neither counted.

| p99.9, ms | during the steps | just after the rollout |
| --- | --- | --- |
| back to back | 893 | 824 |
| with rests | 288 | 171 |

## `fleet migrate`

On those four nodes, with their share of the byte budget, it took 102 s, with a p99.9 of 53 ms against 52 before. So a node's own pace allows the 180 s, and was left alone.
The store took 1.2 GB: 557 MB in the lane, 365 in tails and 235 in packs. For 180 nodes that would be 540 MB/s, so the store will decide. A lane saves each batch three times. Sending such batches to the node's own log would save up to a third of the bytes, and was not built.
