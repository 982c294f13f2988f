# Quick relief for hot nodes and spikes

## The problem

An independent tester (a model) found three faults in 0.3.0.

| case | what happened | cause |
| --- | --- | --- |
| One node of four got requests of 7 ms, as many as the others got cheap ones. | It was never relieved. | Every request was charged the fleet's mean processor time. A skew in counts got one move in 20 s for the whole fleet. |
| Traffic rose tenfold in 10 s, with 3 GB of cells. | The first new node served after 92 s. | A step waits for its copy, and a giver sends only with the processor time that its requests leave. |
| A fleet grew from 1 node to 64. | Ranges split at 3 a second. | Each round of splits waited for two reports of every node, 10 s apart, though counts of ranges, cells and bytes need none. |

## What a range costs

| option | verdict |
| --- | --- |
| Divide each node's own processor time by its ranges' requests. | Not built. It finds the hot node, but not its costly ranges. |
| Read the thread's processor clock around each handler. | Not built. Each handler would have to keep a thread, and the clock misses its other goroutines and a TypeScript guest. |
| Divide the node's processor time by the time that each range's transactions took, without waits for the store. | Chosen. It costs one atomic addition. |

A handler that sleeps is charged as if it computed, so a transaction is charged 100 ms at most. The node's total is exact, so a wrong pick costs one more move.
A node can also be busy with work that is no transaction's. Its few requests would then be blamed, and their ranges split without end. So a range is charged at most 20 times what it took.

Bytes were weighed against the disk. With ten times the disks in data they outweighed any processor time, so they are now weighed against the mean node if that has more.

## Relief

A node is overloaded from 85% of its cores until it falls below 75%. Queueing was the other candidate, and was not used. A node also queues when its host is starved or its
cells are cold, and moving cells on demand would then only add reads. One viral cell makes no queue at the gate at all.

A step of relief differs from others in two ways. Its cells move before their files, and it may begin while cells are restoring. The second is needed because the first
step of a spike leaves its takers restoring, while the load still rises. These rules bound the harm, and the simulation has a mutant for each.

| risk | rule |
| --- | --- |
| chasing a burst | The overload must last 6 s, with no move to or from the node. |
| passing the overload on | No taker is filled beyond the aim or the mean, and never beyond 75%. |
| adding to a failover's reads | There is no relief for 10 s after one. Takers share the byte budget, as after a failover. |
| fighting a rollout | Relief keeps cells on their release, and what it leaves restoring holds the rollout. In a rollout only growth relieves. |
| fighting a drain or an eviction | Nodes on such hosts neither give nor take. |
| undoing a viral cell's isolation | A shrink does not pick its node, and deals it no ranges. |

A viral cell's neighbours all leave only once its range has a single cell. Doing so as soon as one range fills the node would be quicker, but a hot spot that wanders would then empty each node in turn.

The first version judged each node's 6 s by itself. Two nodes that became hot at the same instant were then noticed a report apart, and relieved in two steps. A step now takes along those that are within a second of their time.

## Growing for a spike

Overloaded nodes cannot show more than their cores, so the measured load understates a spike. After 2 s the scaler adds what was refused, and four more seconds of the present
rise, up to four times the fleet's size. That may overshoot, which costs idle nodes for `shrinkAfter`. A burst of under 2 s still adds no node.

## Splits

Splits for size need only a count that is newer than the last change, so there is a round each second. A round has 64 splits, or one for each node. In the simulation
32 ranges became 256 in 14 s, of which 10 are the calm that a node gets after a move.

At first every range that was over a limit was split at that pace. The simulation's lost zone then read 235 packs, where it allows 170: its 40 nodes had 12.8 ranges each, and all had been
doubled just before. So only a range that is 1.5 times over a limit is split at once. The others get a round whenever nothing has moved or split for 10 s.

## Routes for nodes

A node knew only the leases that it had read, so after each rollout nearly every letter read one.

| option | verdict |
| --- | --- |
| Nodes watch the leader, as gateways do. | Not built. A node may not call the leader, and each of 1,000 would get a delta of its own at each step. |
| Send every node the table with its reports. | Not built. Most fleets send no mail. |
| Send it to a node whose count of lease reads has risen. | Chosen. All get the same bytes, under four for each range, encoded once a second. |

All nodes together get 16 MiB a second at most. By arithmetic that is a table each second for 180 nodes, and each 16 s for 1,000, which read leases in between.

## Measured

[Figures](figures-of-0.4.0.md#hot-nodes-and-spikes) has the runs on a quiet machine. The changes were not timed one by one. With 4 MB there is nothing to copy, so that run shows about what the earlier
growth gains alone: new nodes served after 6 s in place of 10, and the longest wait fell from over 1 s to under 0.3. The rest of the gain at 1 GB is the skipped copy.

These ran on a machine that other work overloaded, at times fivefold.

| case | 0.3.0 | now |
| --- | --- | --- |
| the hot node is relieved after, s | | 8, 10, 14 |
| a spike with 1 GB and 30 s at its peak: refused | 50%, 46% | **1.1%**, 0, 0 |
| a spike with 3 GB and 40 s at its peak: refused, in one run | | 0 |
| ranges 40 s after growing from 1 node to 64, of 1,024, in one run | 128 | 1,024 |
| lease reads for each letter, in the 10 s after a rollout of 32 nodes | 0.93, 0.93, 0.93 | 0.05, 0.04, 0.05 |

[The figures for routes and splits](figures-of-0.4.0.md#routes-and-splits) repeat the last two cases with the tester's scripts, in four clusters at once, each on 6 or 10 cores of a quiet machine.
In one, 5,000 cells mail each other at random, 400 times a second. In the other, a fleet of 3,000 cells grows. Its first 10 s are the calm after a move, and about 55 ranges then split each second.
`test/heavy` has both cases in Go.

## Left open

- A node that is hot during a rollout, even a paused one, is not relieved unless the fleet grows.
- `cpu` is a share of `limits.cores`. Nodes that share a host and have no such limit may never count as overloaded.
- Ranges still never merge, so each viral cell leaves about ten small ones behind.
