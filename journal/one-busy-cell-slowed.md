# One busy cell slowed, and nobody saw it

One cell should take 2,000 writes a second, and 0.3.0 did. The work on 0.4.0 lost that target unseen, since nobody ran `one-cell` again until its last day.
Two mends brought it back. One busy cell still costs more than it did in 0.3.0.

## How it showed

The commands of [One machine](figures-of-0.4.0.md#one-machine) ran on a virtual machine of 32 cores, three times for each build, in turn with 0.3.0 (7275b43).
They ran first for 870be305, and after the mends for ef7a196c, on a fresh machine.

| measure | 0.3.0 | 870be305 | 0.3.0, second machine | ef7a196c |
| --- | --- | --- | --- | --- |
| `one-cell`: writes answered a second | 2,044, 2,039, 2,025 | **1,361, 1,366, 1,581** | 2,012, 2,022, 1,995 | 2,027, 2,012, 2,031 |
| writes that failed | none | **2,867, 2,548, 180**, with waits of 11 s | none | none, and no wait over 81 ms |
| `one-socket`: messages a second | 7,432, 7,057, 7,116 | 5,354, 5,446, 4,977 | 6,833, 6,949, 7,268 | 5,979, 5,869, 6,243 |
| `one-machine`: requests for a core's second | 3,205, 3,323, 2,824 | 2,605, 2,529, 2,518 | 3,140, 3,107, 3,320 | 2,777, 3,278, 3,784 |

The later build also has [other work on a request's cost](cost-of-a-node.md), so its gains are not those of the two mends alone.

## The causes

A profile at 1,200 writes a second, on a busy machine, showed two costs that grow with the cell's tail of unpacked commits.

| cost | of 4.75 s | mend |
| --- | --- | --- |
| While it lacked room, [the comparison's](comparison.md) sampler summed the bytes of the whole tail at each write. | 1.34 s | It measures a long tail once a second while it lacks room (8ed6dfab). |
| With the smaller cache blocks, each block by which the cell grew was rebuilt from the whole tail. | 0.52 s | A commit puts the blocks by which a busy cell grows into the cache (46526458). |

After both, on that busy machine, the sampler had 0.09 s of 3.83. A write cost the node 341 µs against 0.3.0's 338. Before, it had cost 659 against 308.
The two mends were not timed apart, except by those shares.

A running count of the tail's bytes in each cell was considered and not built, as it adds a field to every cell and image.

## What is left

The busy machine suggested that a write now cost what it had in 0.3.0. The runs in turn, which count more than the node, did not bear that out.
There `one-cell` did 2,287, 2,279 and 2,344 writes for a core's second, against 2,505, 2,720 and 2,696.
One socket carries 14% fewer messages, by the medians. A signal's p99 was 12.1, 13.8 and 65.7 ms, against 4.9, 4.2 and 1.8.

## Why signals waited

The first guesses were the slower looks of the governor of threads, and the batching of broadcasts. One socket forms no crowd, so the second was wrong.
A node's profile, second by second, showed two other things at work during the signals. Both are left over from the large messages that the workload sends just before.

- Merges of huge pages took 40 to 70 ms of each second, with a fixed rest of 20 ms after each.
- A compaction wrote history, while the load was so light that the governor would leave the node one thread.

Six builds then ran at once on a virtual machine of 32 cores, each on five cores drawn at random. They ran three times, in turn with six copies of 0.3.0. Every run counted.

| build | a signal's p99, ms | messages a second | `one-cell`: writes for a core's second |
| --- | --- | --- | --- |
| 0.3.0: the range of 18 runs; their median | 1.7 to 12.7; 2.9 | 6,480 to 7,487; 6,766 | 2,266 to 3,176; 2,631 |
| 0.4.0 as it was | 9.5, 7.6, 7.1 | 5,596, 6,147, 5,919 | 2,389, 2,660, 2,517 |
| with no merges | 3.7, 28.9, 72.6 | 5,664, 6,209, 6,228 | 2,332, 2,596, 2,703 |
| with no governor | 2.9, 1.8, 1.9 | 5,669, 6,027, 6,167 | 1,982, 2,209, 2,130 |
| with neither | 2.6, 2.2, 1.9 | 5,686, 6,251, 6,220 | 2,017, 2,118, 2,285 |
| with a rest 200 times as long as its merge | 5.8, 5.4, 14.9 | 5,538, 6,517, 6,097 | 2,275, 2,701, 2,780 |
| with that, and all threads while history is written | 4.9, 2.7, 3.5 | 5,591, 6,075, 6,253 | 2,137, 2,558, 2,707 |

The profile had pointed at the merges, but the long waits come from having too few threads. The governor stays, since a write costs about a fifth more without it.
The last row looked best (1812ab4e and fa651875). Its second change was not timed alone.

It was then timed on [a lightly loaded node](cost-of-a-node.md), whose heap it merges later, and which it gives all threads for a second after writing history.
Four clusters ran `sluice bench cost --nodes 4 --cells 67000 --rate 888 --warmup 5s --hold 35s` at once, on 8 cores each, and the builds took turns.
These are the medians of the three clusters whose output was kept, in µs for a request.

| build | nodes | relays |
| --- | --- | --- |
| 0.4.0 as it was | 393, 400, 366 | 139, 137, 133 |
| with both changes | 401, 412, 461 | 140, 141, 151 |

So nodes cost 2 to 3% more, and 26% in a last run in which the machine often waited for its processors. That is within the spread of such runs, but it had the same sign each time.
A request's cost has a target, which it misses, and a signal's p99 has none. So both changes were taken out again. The cost may pass once the heap has been merged, which only a run of some minutes would show.

A write's cost differs more between runs than between the versions here, so these runs neither confirm the 15% nor rule it out.

## Why a socket carries fewer messages

That is still open: 10% fewer by the medians, with or without the governor and the merges. Profiles of four seconds on a busy machine show no one cause.
The transactions took 2.70 s against 2.27, and Sluice's own writes within them 0.56 s against 0.36.
