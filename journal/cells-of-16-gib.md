# Cells of 16 GiB

**Problem.** A cell had to fit in one object of 5 GiB. And a merge kept its range's turn, so a large commit either ended the merge or, once 33 packs had piled up, waited for all of it.
An independent tester (a model) saw writes wait 25 s while a cell grew to 3.9 GB.

## Merging beside writes

| option | verdict |
| --- | --- |
| Merges of bounded size, each swapped by itself | Every write would still wait for one, and history must be archived in order for the whole range. Not built. |
| Small merges beside a large one | Two merges would revise one catalog. Not built. |
| **The merge has the turn only to begin and to swap** | Chosen. Whoever only adds packs goes on, and the merged packs take the place of a prefix. |

A merge's objects are named for the revision after the one that it began with, and the lease now passes that. Only the holder sweeps by its own revisions, so it sweeps as if the lease had stood still.

Packs pile up meanwhile. A range may have one run over 32 for each 8 MiB, up to 1,024, and large commits are slowed by up to 1.5 s as that fills. At the limit the merge takes the turn back, which is the old behaviour. So a
store that fails one range still stops that range's writes before its lease grows without end. A preview has a quota, and keeps the old limits.

## Spanning packs

Multipart uploads would have kept a pack in one object, but `sluice store` has none, and a failed part is garbage that no listing shows. Instead an entry may be a sequel, which has more blocks of the
delta in the pack before. Its head cuts nothing, so reads, images and caches needed no change. Merges and large commits write packs of 1 GiB.

That trick was wrong for history. A commit that cut a cell and wrote it again lost what it had cut off, in the windows of its sequels. The first test in the simulation found it before it was merged, and history's property test now divides packs too.

## What else broke at this size

- `cell inspect` counted rows, and failed on a cold cell of 15.5 GB. It counts none above 4 GiB.
- A scan of a cold cell made a round trip for each 256 KiB. The export of 5.5 GB had not ended after three minutes, when I stopped it. Reads that follow each other through a pack now double, up to 4 MiB.
- Each commit went through all of its cell's cached blocks. It now looks up those that it changes.

## What has been seen

These are single runs on a loaded machine, with the limit raised, so their times are no figures. A cell grew to 15.5 GB by commits of 16 MB on a disk of 2 GiB, and no commit took a second. It then went through a rollout and a
kill under writes, and lost none. A cell of 5.5 GB on a disk of 1 GiB was restored to an earlier time, inspected, exported and imported.

The limit was raised after a cell of 15.7 GiB had been through the rest, on a `limits.disk` of 1 GiB. Nine tenths of its bytes were zeros, so that it all fitted on the machine, and its packs took 1.8 GB. It got ten small
writes a second during the first three steps. A sum over all of its rows was the same after the restore, the import and the backup's restore.

| | s | longest write, s |
| --- | --- | --- |
| `cell restore` | 241 | 10, and one got 503 |
| `backup create` | 128 | 0.1 |
| `cell export` | 135 | 0.7 |
| `cell delete --purge` | 60 | |
| `cell import` | 255 | |
| `backup restore` | 212 | |

No process took over 1.6 GB. A restore compares its two copies in the cell's turn, which explains the 503. Requests are [now held](holding-requests.md) for that.
With that, a cell of 5.7 GiB was restored, and no write failed. The longest waited 8 s. Purging a small cell of its range held up no write for over 0.1 s.

[The figures](figures-of-0.4.0.md#a-large-cell) have timed runs with random rows. Two cells grew to 16.5 GB at once, each cluster on 8 cores of a machine that often waited for its processors.
The one in memory failed none of its 10,433 writes, and its node peaked at 412 MB as it grew. The other had a `limits.disk` of 2 GiB, and shared a disk of 78 GB with its store.
It was still growing at my limit of 560 s, and the benchmark prints only when a phase ends. So I cannot say whether it was only slower, had stalled, or had filled the disk. It was not run again.

## What is left

A restore and an export need disk for two copies of the cell, or [are slow](spools.md). A backup shows no progress within one cell.
A handoff ends a merge, and the next holder begins again. A cell that only grows is still rewritten as it doubles: growing to 15.5 GB uploaded 55 GB, and on a disk of 2 GiB it downloaded 29 GB.
A migration that touches rows, such as a new index, holds the cell's writes for as long as it takes.
