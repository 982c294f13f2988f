# A large commit skips the log

## Problem

A node's log is one ordered stream, and its heartbeat is an empty batch of it. A backfill of one cell of 400 MB was one batch. On the S3-like store that takes five seconds,
so the log stood still, and the controller gave the node up. The gateway took the request to the replacement, which ran the backfill again and was given up in turn.

`go test ./test/e2e -run ABackfillOfALargeCell -large-mb 400` has one node, and 100 small writes a second beside the backfill. One run each, on a busy machine:

| | the backfill's request | nodes given up | small writes that took over a second |
| --- | --- | --- | --- |
| 196784d | 504 | 3 | 1,757 |
| with large commits as packs | 200 | 0 | 0 |

In simulated time, with an upload of five seconds, the longest small write went from 10.9 s to 30 ms (`TestALargeCommitDelaysNoOtherCellNorTheHeartbeat`).

`-run RecoversLargeCommits` rolls back to a program of fa2ef7c after such commits, kills its node, and reads every byte. `-run WhoseNodesAreKilled` kills each node in turn during the backfill.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Upload the bytes beside the log, and log a reference. | A node built from fa2ef7c cannot read such an entry, and may be the one that recovers the log. Trimming, tail objects, handoffs, purges and the janitor would each have a new kind of object. |
| Cut the commit into many entries, between other cells'. | A crash between them leaves half a commit, which an old fencer would apply. And each piece still delays those behind it. |
| Send heartbeats past the large batch. | The node is kept, but every write still waits, since batches are acknowledged in order. |
| An import's way as it was: a pack, uploaded during the range's turn. | The turn is needed to checkpoint the range, and by every other large commit in it. |
| **A pack, uploaded outside the turn.** | |

The commit is a fresh pack of one cell, and the lease's swap is its commit point. A lease already orders and fences packs, and recovery, moves, splits, history, backups and purges already
know them. Nothing new is stored, so it needs no new format. The bytes also go to the store once, where the log and a checkpoint sent them twice. Imports now take the same way.

## What had to be got right

- **The log is applied after all packs.** So if the cell has commits in the log, the same swap adds a checkpoint of the range before the large pack. A restore's preface, and the emptying of a cell
  that begins afresh, go in that checkpoint too. They are then saved with the commit or not at all.
- **A sweep deletes an unnamed pack once the lease has reached its revision**, and other swaps now get there during the upload. Only a range's holder sweeps by the revisions of its own tenure, in
  fa2ef7c too. So the holder adds its uploads to each lease that it sweeps by. If the range goes to another node, the pack is garbage under the old rule, and the swap that could name it fails.
- **Naming the pack for a far later revision** would need no such list. But after a crash no sweep would delete it until the lease got there, and a purge could not wait for that.
- **A commit that fails** leaves a pack for the next revision, which may never come. An erasure now takes the lease to it. Imports had that hole before.
- **Compaction needs the turn for long, and each swap interrupts it.** So it rests while large commits keep coming, until the range has over 32 packs, or they take twice its cells' size and 256 MiB. Then large commits wait half a
  second each, and let it finish. At first only the count mattered. A cell of 400 MB could then be stored 33 times, which is past a preview's quota.
- **The checkpointer passes over a range whose turn is taken, and a stream of large commits keeps it taken.** At first that range's tail then grew until the node refused small writes. In a simulation
  with sizes scaled down, 4 and 12 writers of large commits had 303 and 1,172 of 2,000 small writes refused. The next swap now makes the checkpoint that was passed over, and none is refused.
  A checkpointer that waited for the turn would hold up all other ranges behind one compaction.
- **A deletion may stay in the log for an hour.** Its range then counts as shrunk, so each new pack calls for a merge of all, which frees nothing, and an overdue one holds up the next large commit.
  A checkpoint's pack brings the deletion with it, but a large commit's did not. Its swap now checkpoints a range that has shrunk.
- **The cache has one lock.** Copying 400 MB into cached blocks would hold it against all cells, so the blocks that change are dropped.
- **The commit is stamped before its upload.** At first a read of the past did not wait for it. So the same second read as the old state during the upload and as the new one afterwards,
  and a restore that was planned meanwhile did not find the cell. Reads of a cell's or a range's past now wait for the uploads that are under way there, as they do for the log.
  A later stamp would not help: it is in the pack's index, and so in its name.
- **The handler's time limit does not end the upload.** A backfill that kept to it could otherwise fail at every try.

## The limit

By the S3-like store's timings, a PUT takes 31 ms at 4 kB, 83 at 512 kB, 101 at 2 MiB and 175 at 8 MiB. A commit that skips the log pays for a swap, 31 ms, and as much again if its cell has commits in
the log. Its cell's next handler waits too, which it does not for the log. Up to 2 MiB, a commit holds others up little longer than one of 512 kB does, so those stay in the log. Other limits were not measured.

## Memory

For a node of 256 MiB, in MiB, by calculation. A heavy commit is one from 64 KiB to 2 MiB.

| | before | now |
| --- | --- | --- |
| tails, under writes of 8 MB | 64, and one commit | none |
| their second copy, in the log's queue or in a pack that is being built | as much again | none: a block at a time |
| writes of 8 MB that wait | 32 to 64, and one commit | 32, and the largest |
| tails and their second copy, under heavy writes | 2 × 66 | 2 × 34 |
| heavy writes that wait | 32 to 64 | the same |
| what two compactions read ahead from the store | 32 | 8 |
| the cache | 85, less twice the tails beyond 16 | also less the writes that wait |

Small writes can still fill the tails to 64, and an heir keeps up to 64 of tails that are streamed to it.

`go test ./test/e2e -run AFloodOfUploads -large-mb 400` has 32 clients upload to such a node, beside 100 small writes a second. One run each:

| | uploads of 8 MB: small writes that failed, and peak MiB | uploads of 1 MB |
| --- | --- | --- |
| 196784d | 5,268; 1,148 | 1,004; 521 |
| large commits as packs | 0; 1,078 | 727; 501 |
| also: heavy commits wait while the tails are half full | 0; 1,009 | 0; 421 |

**The node was still far over its limit.** In one heap profile of the last run of 8 MB, commits had 35 MB of 352. Requests' bodies had 176, handlers' copies of them 44, and transactions' pages 62.
SQLite's memory is outside the heap. [The node's admission](upload-memory.md) now bounds those.

## What it costs

- One connection carries the pack, so 400 MB take five seconds on S3. Several packs at once would each need a commit of their own, and history would show the states between them.
- A move or a split during the upload ends it, and the request runs again.
- Large commits of one range swap its lease one at a time, and wait for an overdue compaction or an erasure there. On a store that allows a key one write a second, so does the range.

## Wrong guesses

- I expected the engine's copies to be most of a small node's peak. Removing them took 70 MiB off 1,148.
- I expected the seeds to find a stale cache. Their cells only grow, so that mutant made a read spin, and it needed a script.
