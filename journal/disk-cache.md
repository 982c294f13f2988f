# The disk caches what is used

## Problem

A node kept whichever whole packs fitted on its disk, and fetched more while any did. An independent tester (a model) put 1 GB in 1,000 cells on four nodes with
64 MiB of disk each. With no traffic, three rollouts in place of 7275b43 read 241, 202 and 152 MB from the store, though the old nodes' files were on the same hosts.
A busy row in a pack that did not fit was read from the store for ever, and a pack that nobody read kept its room.

## Where to keep part of a pack

| option | verdict |
| --- | --- |
| A file for each block | Files stay immutable. But a disk of 16 GiB has 800,000 of 20 kB, each with an inode, an entry in memory and a link in each rollout. Rejected on paper. |
| Segments that blocks are appended to | It writes in order, but needs an index of its own that two processes share, and a cleaner. A purge would have to rewrite segments. Rejected on paper. |
| **One file with holes for each pack** | Chosen. Names, links, purges and warm copies work as before, a whole pack is only a file without holes, and the file system is the index. |

The price is that a linked file now changes. That is safe because a byte of a pack has one right value, and every read is verified. The set of pages in memory is
only a belief. A page that another node has evicted fails its checksum and is fetched again, and in a shared file a read also tries pages that it does not know of.

Reads from the store are widened to whole pages of 4 KiB, which costs 4 kB a request on average. Without that a page could be half written, and "whole" would mean nothing.

## What gives way

Copies stand in a queue, and the one in front gives up the pages that are not spared. It took three tries, each ended by a test in the simulation.

1. Only a page that had been read from the disk was spared, so that scans would displace nothing. But a full turn of the queue can take no time, and rows that
   had just been fetched went before bulk data that nobody had read. A move then lost 9 and 10 of 40 busy rows.
2. New pages outlasted one turn, and used ones two. With a working set of 70% of the disk, a row was gone before the other 39 had been read.
3. Written, fetched and used pages outlast one, two and three turns.

The busiest blocks are never read from the disk at all, since memory has them. So a chore tells the disk which blocks memory has served. Indexes are never evicted,
and nor is the first slice of a cell of over 800 KiB, within a quarter of the disk.

## What is fetched ahead

If all of a node's packs fit, it fetches them all, as before. Otherwise it takes what the last holder had, and the store is read only on demand.

"Fits" cannot be judged afresh on each node. In the middle of a rollout the new node has few ranges and the old one has few left, so each would fill its disk, and hold the rollout
while it did. So a range that was partial stays so, and that travels with it. A taker also counts the packs of ranges that are still being fenced. Before it did, it began to download its first ranges whole.

A **merge** keeps those slices of its output that could be read without the store before. The upload verifies each block of the local copy and merges again what is missing, which
replaced two paths with one. My mistake there: the store's client reads a body twice, for its checksum, so a cold range was downloaded three times. The whole output now waits on the disk until it is uploaded, if it takes no more than an eighth.

The first runs still showed 98 and 196 MB for a rollout. The rollout read none of that. The test's wait for calm ended in the 5 s before the merges that follow a flood, and those
read 806 MB to join packs that had no garbage. A partial range is now left alone while it has at most eight runs and is no larger than its cells. The same fill then read nothing.

A **warm copy** needs the holder's pages.

| option | verdict |
| --- | --- |
| In reports, through the leader | Megabytes for each node and change. |
| From the holder's process | Supervisors would need to call nodes of other hosts, and a copy could not be finished once its holder was lost. |
| **An object for each range** | Chosen. The holder saves it when half of its pages are new, or a sixteenth after ten minutes. It has only numbers. |

## Result

The same gigabyte, with no traffic, after its merges had ended. These are counts, from one run each.

| bytes read from the store | 7275b43 | now |
| --- | --- | --- |
| a rollout in place | 152 to 241 MB | 0 |
| one that adds a column | 417 MB | 0 |
| its rollback | | 0 |

The old figures come from the test with the shorter wait, so they may include some merging.

Under the traffic of `agents`, with 1.3 GB on 130 MB of disks, a rollout read 1.9% of the disks and a rollback 3.7%, so the target of 1% is missed there. [They were traced later](#what-agents-reads).

A fleet that fits is as it was. With 100,000 small cells, timed in turn with 7275b43 on a quiet machine, the longest wait after a node was killed was 0.64, 0.60 and 0.56 s against 0.58, 0.62 and 0.56. After the loss
of a host it was 2.18, 2.25 and 2.18 s against 2.26, 2.33 and 2.18. That build had the rest of the day's changes too.

## Schemas, and `App.Check`

Each commit states a 63-bit digest of its cell's schema, which takes ten bytes in its head and in an index, and none in history. A transaction that leaves the schema's cookie alone passes it on, so only a migration computes one.
The fingerprint in a cell's header could not serve: it is random in a cell with FTS5. A cell that was imported, restored, shrunk or last written by 0.3.0 has none until its next write, and a rehearsal reads its first slice.

`App.Check` may read all of a cell, and a large busy cell always has some page on the disk. So "cold" means that any page is missing. Each holder checks 8 such cells at random, and more within a 400th of its disk.

## Growth, and budgets

One node that restores no longer holds a step that adds a node, outside a rollout. Two still do, since that may be a storm. The simulation's audit of the gate allows exactly that.
The nodes of one host now share 1 GB/s, whatever the store's budget. A lone copier used to be allowed that times the number of hosts.

## What agents reads

A build logged each read of a pack with its callers. These are MB, from one run of each row on a busy machine.

| cells | rollout: nodes; warm copies | migration | rollback |
| --- | --- | --- | --- |
| 20,000, at first | 0.6; 5.1 | 0.5; 0.7 | **20.6**; 2.0 |
| 20,000 | 0.4; 4.6 | 0.5; 1.4 | 1.7; 2.6 |
| 60,000 | 0.03; 8.4 | 1.0; 4.0 | **15.7**; 3.1 |

**Warm copies** fetch the packs that handoffs make of the tails. Those are new bytes, which they would have fetched later anyway. They are bounded by a node's tails of 16 MiB and not by its disk, so they miss the target only on small disks.
Putting them off would improve the figure, and leave copies colder. It was not done.

**A rollback's trial** runs real requests on a node that lacks the holder's files. At first it fetched one megabyte of a busy cell fifteen times. Trials now share up to 16 MiB of what they have fetched.
That was not enough at 60,000 cells, where they needed 8 MB of large cells, and fetched that about twice. The cure would be to read from the holder's disk, in narrow slices.

Commit 92b37548 has the trial link the holder's files. It has run once on real processes, and so has the build without it: `sluice bench agents --cells 20000 --nodes 4 --hosts 4 --rate 500 --turnover 0 --settle 0s --warmup 3s`, on a busy machine.
Both runs counted. The rollback read 80 MB of packs with it and 83 without, which shows nothing: leaving out the settling was a mistake, since packs were still being read at about 50 MB a second before the step. So it is not in the product.

At 60,000 cells the merges that follow the seeding read 19 GB in 12 minutes, for 4.7 GB of cells, and had not ended when the benchmark took them to have. Their 10 MB/s made `disks_read_percent` negative, so it says nothing at that size.

## What is left

- A node that is lost with its disk and its warm copy starts cold. It could fetch the saved working set.
- Both halves of a split still rewrite their packs, and so does the expiry of history. For a cold range that is a download.
- A warm copy fetches a merged pack's pages again, though it had the same slices.
- A preview's sandbox cannot make holes, and nor is that written for macOS. There a pack that must give up pages goes whole.
