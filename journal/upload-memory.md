# What uploads may hold of a node's memory

## Problem

A node of 256 MiB that got more uploads than it could take grew to about four times that. The target is that its peak stays within `limits.memory`, that
small writes go on meanwhile, and that one request of `limits.body` still works. There were four causes:

- The budget for requests had a floor of three times `limits.body`. That is 192 MiB by default, and the link took its pools' sizes from it.
- The link read as many bodies as the whole budget, so the node then refused some that it had just read.
- A running upload is held about eight times: as its body, by the app, by SQLite, as changed pages and as a patch. Only those of over 24 MiB took turns.
- SQLite gives no memory back, and the pool kept connections that had each held a value of a megabyte. That memory is outside Go's heap, so no profile showed it.

## Options

| option | verdict |
| --- | --- |
| Charge each body eight times, from its arrival to its answer. | Not built. An upload spends most of its time waiting for the store, when it needs two copies, so a small node would save one at a time. |
| **Bound the bodies that have been read, and separately those that run.** | Chosen. The others wait unread, since the link pulls a long body only when there is room. |
| Drop the body before the commit. | Not built. A commit that finds its range moved runs the handler again, and the sampler takes the body afterwards. |
| Close each connection that has moved over 128 KiB. | Not built. Every scan of a middling cell would pay for a new one. **The idle ones get a thirty-second of the memory instead.** |
| Lower `limits.body` on a small node. | It would refuse requests that work today. **One request that is too large for the budget is let in beside it.** |

Bodies of up to 1 MiB have a pool of their own, or a flood of larger ones would keep them waiting. A body now waits for 10 s and not 2, because far fewer are read at once.

## Results

`go test ./test/e2e -run AFloodOfUploads -large-mb 400 -v` has 32 clients upload 800 MB to a node of 256 MiB, beside 100 small writes a second. The mix has uploads
of 8, 3, 1 and 0.2 MB. The figure is the process's peak resident memory in MiB, with the app's copies and 25 MiB of program text. Each is of one run, on a busy machine
of 32 cores, all of which the node could use. No small write failed in any.

| each row adds to those above | 8 MB | uploads of 8 MB refused | 1 MB | the mix |
| --- | --- | --- | --- | --- |
| before | 892 | 1,104 | 370 | |
| the link reads half as much, in two pools, and bodies wait longer | 515 | 170 | 352, 362 | 617 |
| idle connections are bounded | | | 342, 273 | |
| the link's pools follow `limits.memory` alone | 252 | 4 | 234 | 305 |
| the budget does too, and large uploads take turns to run | 221 | 9 | 273, 271 | 396, 390 |

The last row does not touch uploads of 1 MB, so that column shows how much runs differ. It may have made the mix worse, which one run cannot tell.
With idle connections bounded, anonymous memory in the first eight seconds of the 1 MB flood fell from between 255 and 282 MiB to between 184 and 201.

Three more changes were tried on the last row, and not kept. None brought the mix within the limit, and runs differ by more than they gained.

| | 8 MB | 1 MB | the mix |
| --- | --- | --- | --- |
| the engine's cache, tails and checkpoints are shares of the memory less 96 MiB | 221 | 232 | 294 |
| that, and Go's limit is 156 MiB in place of 192 | 185 | 245 | 343 |
| that of the engine, and uploads take turns to run from 256 KiB on | | | 367, 366 |
| only those turns | | | 434, 406 |

A wrong guess cost some time: the heap had three times as many bodies as the link's pool should allow, and that was taken for a leak in the pool of workers. The pool's size still had the floor.

## Fixed costs, and a collector that is behind

The mix was measured again, on a machine whose load went from 20 to 430. So rows compare poorly, and only the last step is clear.

| | peak, MiB |
| --- | --- |
| before, at a load of 20 to 50 | 259, 375, 345 |
| the engine and the link divide the memory less 96 MiB, and Go's limit is 168 MiB | 318, 315, 325 |
| only the engine does, and long bodies wait for a collection while Go is over its limit | 349, 319 |
| that, and less garbage from packs | 325, 331, 328, 307 |
| **that, with the link's smaller pools again** | 256, 258, 261, 267 |

In the second row, profiles had 105 to 120 MB alive while Go counted 170 to 230. Bytes need no marking, so their allocation is not slowed, and all that is allocated during a late collection outlives it.
[Waiting for the collector](../internal/base/headroom/headroom.go) was meant to end that. **Our guess that it would do alone was wrong:** with the old pools, what was really alive reached Go's limit.
Encoding packs made 29% of all garbage. A block of noise now allocates 320 KB, where it took 945 (`BenchmarkEncodeABlockOfNoise`). The last row was not run without one of those two.

**Cost.** A node of 256 MiB has five eighths of its cache and tails. In the mix it refused 24 uploads after their 10 s, where it had refused 1 to 6 on a quieter machine and 12 to 26 on one as busy.
Uploads of 8 MB are now read one at a time there. A flood of them peaked at 172 MiB and had 56 of 177 refused, where on the quieter machine it had peaked at 212 with 7 of 136. One of 1 MB peaked at 213.
Nodes of 1 GiB or more keep their shares, and so do those of up to 128 MiB, which cannot fit anyway.

## What is left

- **The test still fails for the mix,** by up to 11 MiB, and its cache is not full. In an earlier profile of the mix at 246 MB, commits on their way to the log had about 85 MB in four forms, the zstd coders about 30, bodies 39,
  running handlers 20, the cache 21 and buffers for writing 16.
- One upload of 64 MiB works on such a node, but takes it to between 406 and 472 MiB. SQLite alone holds the value twice.
- Reads are counted only from 24 MiB on, so many handlers that each read 8 MB at once are not bounded. That has not been measured.
- A slow handler with a large body keeps others with large bodies waiting. On a node of 256 MiB, one of 8 MB is enough.
- The link's pools do not tell mail from requests. Parcels may hold a quarter of the budget while they wait in the backlog, and the pool for bodies of 64 KiB to 1 MiB is an eighth of it.
  So a burst of parcels of that size, to many cells of a busy node, can keep requests of that size waiting. That was found by reading, and has not been measured.
- An upload takes its turn to run before its transaction begins. So one whose range is being handed off or loaded keeps other cells' large uploads waiting for that long.
- A backfill holds its changed pages and its patch together.
