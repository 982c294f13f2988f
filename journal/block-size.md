# The size of a block

**Problem.** A block had 256 KiB of a cell, compressed and checked as one. Reading a row of 4 kB from a cold cell of 1 MB fetched 422 kB, in 1.65 requests.

## Small blocks, or slices of large ones

Format 3 left room for another block size. But with 16 KiB, a node with 160 GB of cells would have ten million blocks, whose index takes over 240 MB of memory and must be read before a
failover ends. History is kept by windows too, so old volumes and packs would each need converting. That was rejected on paper.

Instead a block with over 32 KiB is stored as slices, each compressed by itself and followed by its own checksum. The index gains two or three bytes for each. A slice's checksum starts from its block's, which is in the
index, so a slice of another version or place fails. Windows, history and older packs are as they were, and a merge slices an old block when it meets it. Cells of up to 48 KiB are read whole.

## How large

1,000 cells of 1 MB of random rows lie on four nodes with 64 MiB of disk each. There are 100 reads of a random row a second for 10 s, then 20 scans of a random cell a second for 4 s. These are counts for one read, from one run
each. Disks and memory serve a part, so no figure is that of a wholly cold cell. "Reach" also fetches the next slice if the page lies within 4 KiB of it. S3 charges $0.40 for a million reads, and nothing for their bytes within a region.

| slices | a row: requests | kB | a million rows | a scan: requests |
| --- | --- | --- | --- | --- |
| none, at 7275b43 | 1.65 | 422 | $0.66 | |
| 16 KiB | 2.25 | 43 | $0.90 | |
| 16 KiB, first slices kept on the disk | 1.85 | 36 | $0.74 | 5.2 |
| **the same with reach** | 1.68 | 39 | $0.67 | 5.4 |
| 8 KiB, first slices kept | 2.15 | 24 | $0.86 | 4.9 |
| the same with reach | 1.84 | 31 | $0.74 | 4.9 |

579e416c is the last row. The store took 20 ms; the S3-like one has not been measured. Smaller slices save bytes, which are free, and cost requests, each of which a user waits for. So I took the size that meets 64 kB in as many round trips as before.

I had expected slices to cost no round trips. But a cell's pages have 1 KiB, so even 250 rows make a tree of three levels, and a row's own pages cross an edge one time in four. A large block had brought those along for nothing.

## Scans

A transaction gets whole blocks after eight misses, or two beside its last. Reach and this look-ahead had one fault, which the simulation showed: they asked for more than the disk had, so a row that was on the disk was fetched
from the store. A node's memory is empty after a rollout, so all 40 busy rows of that test were. A read now looks ahead only if it has to go to the store anyway, or the disk has all of it.
