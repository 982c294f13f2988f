# Reads run side by side

## Problem

An independent tester (a model) sent one cell 5,000 reads a second of 2 ms each. It answered 400 and refused the rest, on one core of many. Its writes waited in the same queue,
and so did they behind `cell inspect`. Only the app knows that a request will not write, so `App.ReadOnly` says so.

## What a snapshot reads

Only the chosen design was built.

| option | verdict |
| --- | --- |
| The cell's packs and tail as they were, as a rehearsal's copy has | Each read would rebuild the blocks that the writer has in the cache, from a tail that is longest in just such a cell. |
| Undo each later commit's bytes | A long export would pay for every commit at every read. |
| Share the cache, and let a commit give open snapshots the blocks that it changes | Chosen. A block that a snapshot has never changes, so it is read without a lock. With no snapshot open, a commit checks one counter. |

Kept blocks take up to a quarter of the cache. Past that, or if the block was not cached, the first option takes over, and the sweeper leaves replaced packs until the snapshot ends.
The commit point is the snapshot's beginning, and its proof is that of any transaction. A move or a purge ends it, and a split does not.

## Who waits

- **A cell's reads go to the gate one at a time.** Hundreds in its line would have had the node refuse every other cell. Beyond one for each core, more start only while a core is idle.
- **Some reads take the turn:** those of a cell that must be made or migrated, and those with an `Idempotency-Key` or an earlier attempt, which the cell may have to record.
- **`App.ReadOnly` runs with `Admit`,** supervised, since it is the app's code. An app without `Admit` pays one more change of goroutine for each request. That cost was not measured.

## Refusing writes

`PRAGMA query_only` has every statement compiled again, and the authorizer also sees the writes that virtual tables merely prepare. So the session looks at SQLite's state after each call.
The first version failed 2 keyed reads in 300: `database/sql` ends its transaction in the background, sometimes after Sluice has recorded the key, and that write was taken for the app's.

## Results

[The figures](figures-of-0.4.0.md#one-busy-cell) have them. The first guess for a lone overloaded cell was that only reads would be refused. But with 5,600 reads a second offered to 8 cores, 7 to 13% of its writes
got 503 too. That was not traced.

An earlier build was timed in turn with 0.3.0, whose third run passed its time limit. Those reads came at a fixed rate, however many were unanswered, and computed for about 2.5 ms.
On 2 cores, the reads that sleep missed their target then.

| measure | target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| reads that compute, a second, on 2 cores | | 366, 329 | 771, 749, 742 |
| the same on 8 cores; cores used | 6.4 cores | 360, 320; 1.2 | 2,998, 2,774, 2,977; 7.4 to 7.9 |
| reads that sleep, of 5,000 a second, on 2 cores | 5,000 | 393, 335 | **4,687, 4,300, 4,465**, and none refused |
| the same on 8 cores | 5,000 | 399, 320 | 5,013, 4,992, 4,991 |
| the cell's writes meanwhile, p99, ms | | 3,100 to 10,100 | 48 to 74 |

Reads that spin for ever now take all of their node's cores before their cell is suspended, where they took two.
