# One sweep, and commands for every cell

## The problem

An independent tester (a model) tried to count a day's edits, import 20,000 tenants and start a timer in each. Each took one process for every cell.
The controller also had a different loop over ranges for each job, with its own idea of a split and its own test that all were covered.

## The sweep

The restore's sweep became package `controller/sweep`. It needed three additions to serve the others:

- A visit may cover more ranges than its own. `cell list` and the weighing of a query ask a node once for all that it holds.
- A visit may say that its range was split. A command so needs the layout only once, since the leader routes each visit.
- A bound for the whole fleet, under which every node gets a visit before any gets two.

Restores, `cell list`, `backup create` and the three new commands run on it. These were left, after a look at each:

| job | why it is no sweep |
| --- | --- |
| `fleet migrate` | Nodes migrate whatever they hold while a standing order lasts, so it gives out no ranges. It shares the test of coverage. |
| a purge | It takes the ranges of single cells through six steps, and visits nodes and hosts. |
| a restore's notices, and a backup's pause of mail | They must reach nodes that hold no range. |
| `backup restore` | It walks the archive's ranges. Walking the fleet's would read each blob again for each finer range. |
| a backup's survey of mail | It asks about many ranges in one call while mail is paused, and a split changes the archive's parts. It could move, but its mutants made that more than a small step. |

All three of the larger ones were looked at a second time, and stay apart. Each would lose something on the sweep:

- `fleet migrate` has no loop over ranges to delete. On the sweep it would need a rule for a cell that a backup's restore puts into a range which is done. An earlier version of this entry said that of any restore, but a restore from history already ends the job.
- A purge must go on past a node that is stuck, and must visit a range again after a wait. A sweep waits for every range, and visits each once.
- `backup restore` would trade eight lines about splits for reading a range's index and blobs again for each half.

A third reading asked what a move would delete. `controller/migrate` is one pure decision whose only work on ranges is `sweep.Set`, so nothing. Of a purge's six steps only the first and part of the fourth go to ranges,
and each purge counts any order that began after it reached its step, where a sweep counts only its own visits. Its orders for nodes, hosts and lanes would stay, beside a second way to order.
`backup restore` already shares `sweep.ErrSplit`. None of the three moves was built, so these are arguments and not measurements.

[An independent tester](check-across-cells.md#a-second-check) (a model) held these reasons against the code, and found them true but for that one. It also found that
`backup restore` is paced only by fixed bounds on its calls and writes. Unlike an import or a restore from history, it does not rest while a node is busy.

## Who drives a command

| option | for | against |
| --- | --- | --- |
| a saved job in the leader, as a restore is | outlasts the command | A query's rows and an import's files are at the command anyway. A saved payload or statement is users' data that a purge would have to find. |
| the command, a page at a time through the leader | Nodes and leaders remember nothing, so losing one needs no rule. | The work stops with the command. |

Only the second was built. A page is all or nothing, and a range's cursor is the last name of its last page, which both halves of a split inherit. A stream
for each range would need rows taken back after a cut. The price is that one cell's rows must fit a page, which is 16 MiB.

A query reads images, as a backup does, so one proof serves a page. It falls back to a snapshot if compaction has taken an image's packs.

`cell query` shows a cell as it is stored. Over a fleet that gives wrong totals without any error, since idle cells lack the last backfill. So the copy is migrated first, unless `--as-stored` or `--at` says otherwise.

## Once for each cell

These were weighed by reading the code, and only the last was built.

| where a cell could note the letter | why not |
| --- | --- |
| its inbox, from a sender that is no cell | A backup's cut and a restore's settling would look for that sender. |
| a recorded answer | It lasts ten minutes. A longer life would keep a deleted cell's name for as long. |
| a timer that removes itself | It wakes every cell a second time. |
| a table of the last 256 marks | **Chosen.** It goes back in a restore with the letter's effect, and goes with a deletion. It costs a page in each cell. |

An import uses the same marks. "The cell is not empty" cannot tell a finished file from a user who came first, and a list of finished files kept by the command would be lost with its machine.

## What was measured

`BenchmarkCommandsForAllCells`, three runs on an idle machine of 32 cores, with a store of 20 ms and 500 writes a second to other cells. No write failed.

| | 1,000 cells on 2 nodes, s | 20,000 on 8, s | writes' p99 on 8, ms |
| --- | --- | --- | --- |
| no command | | | 33, 33, 33 |
| import | 1.40, 1.40, 1.44 | 8.00, 7.21, 7.42 | 122, 113, 104 |
| the same again | 0.15, 0.15, 0.16 | 0.95, 0.87, 0.85 | 132, 53, 55 |
| query | 0.13, 0.14, 0.14 | 0.33, 0.32, 0.30 | 42, 42, 39 |
| mail | 7.18, 7.19, 7.14 | 16.25, 16.23, 16.26 | 34, 33, 34 |

With 60,000 cells on 128 nodes, the import took 22.6 to 25.5 s, and the writes' p99 was 181 to 641 ms. The query took 1.8 to 2.1 s, and the letter 16 s. [Figures](figures-of-0.4.0.md#commands-for-every-cell) has a later build's times.

The import meets its 15 s, and the longest write took 209 ms. It is not unnoticed, though: it has the pace of a backup's restore, which does not watch the store. Mail has that of
`fleet migrate`, which nobody notices, but which begins at a sixteenth of its budget and so is slow in a small fleet.

A profile of one node gave about 4 ms of processor time for a file of 8 kB, nearly all in its checks, and the file became a cell of 20 kB. So that import takes roughly ten cores, and puts about 50 MB a second into the logs.
The writes waited chiefly for the processor, and [a node now checks two files at once](pacing-an-import.md).

## A query of many ranges

A query costs one call for each range, and had run on 8,192 at most. Thirty million cells have 65,536. The step `fleet-query` was run on that many, with 150,000 cells on 64 nodes
(`sluice bench many-nodes --nodes 64 --max-nodes 1024 --hosts 4 --cells 150000 --rate 300 --steps seed,fleet-query`, with 256 MiB a node). The machine had five times as much work as cores, so the times only show the order of things.

| build | s | what held it up |
| --- | --- | --- |
| as it was | 114 | 41% of the leader's profile was looking through all ranges for each page, under the lock of the fleet's loop. 7% was opening connections. The command gave out 200 pages in a round, and rested 131 ms between rounds. |
| a binary search, shared connections, no copy of all events for each page, and a node's next page as soon as one has ended | 129, 241 | The search had left the leader's profile. But the command now used a whole core, since it sorted out all of a node's 1,024 ranges for each page. |
| the same, with a queue for each node | 44, 39 | Not profiled. |

Every answer had each cell once. The leader was the suspect, and mending it alone would have left 43 s of rests.

Cold cells are now read within half of the fleet's byte budget, in equal shares for up to 200 nodes. The node's governor could not do that, since an idle node's share there is the whole budget.
A node rests between cells, so a rest never makes a statement too slow.

## What the tests found

An import was once in the events twice. Its first calls leave together, and the leader looked for an earlier event and added its own under separate holds of a lock. It now does both under one.

`TestCommandsForAllCellsNameThoseThatTheyLeaveOut` also failed once by its own fault. Its app had gained an `OnRestore` that adds a row a moment after the import, and its queries counted that. They now ask only for the file's row.

## Left open

- Each cold cell is a request of its own. Three million cold ones would take five minutes at 20 ms, by arithmetic. Reading neighbours of one pack together was not built.
- What `--at` reads of the history is under no budget of bytes.
- A statement that is inside one of SQLite's functions outlasts its 20 s.
