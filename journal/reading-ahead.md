# Reading ahead of a scan

**Problem.** Packs are opened with the kernel's read-ahead off, so that [a cached read never asks the disk for more](cost-of-a-node.md). Nobody had measured what a scan loses by that.
I guessed little, since a scan reads 256 KiB at a time. It took over two fifths longer.

`go test ./test/heavy -bench AColdScan -benchtime 1x` reads all of a cell of 1 GB from its node's disk. These are the ranges of six scans, in three clusters for each build.
The builds scanned in turn, on a virtual disk whose read-ahead is 8 MiB. Two other clusters worked on the same 32 cores, with their files in memory.

| read-ahead | from the disk, s | again, from the kernel's cache, s |
| --- | --- | --- |
| the kernel's | 2.49 to 2.76 | 2.36 to 2.76 |
| none | 3.65 to 4.10 | 2.51 to 3.10 |
| **our own** | 3.28 to 3.47 | 2.69 to 3.05 |

**Choice.** A read that misses the cache, and follows on from the last such read, asks for up to 4 MiB more with `FADV_WILLNEED`. That marks no page, and runs where a hung disk is expected.
It wins back two fifths of the loss. The kernel's own is faster, but can stop the whole process while the disk's queue is full.

**What is left.** A cold scan still takes a quarter longer than with the kernel's read-ahead. The causes were not traced. Ours begins only at a miss, so the scan waits once for each window, and
the kernel may cache what is asked for in smaller pieces. That would also explain why the second scan is slower. Merges and moves read through the same call, and were not timed.
