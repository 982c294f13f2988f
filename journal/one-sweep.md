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

The import meets its 15 s, and the longest write took 209 ms. It is not unnoticed, though: it has the pace of a backup's restore, which does not watch the store. Mail has that of
`fleet migrate`, which nobody notices, but which begins at a sixteenth of its budget and so is slow in a small fleet.

## What the tests found

An import was once in the events twice. Its first calls leave together, and the leader looked for an earlier event and added its own under separate holds of a lock. It now does both under one.

`TestCommandsForAllCellsNameThoseThatTheyLeaveOut` also failed once by its own fault. Its app had gained an `OnRestore` that adds a row a moment after the import, and its queries counted that. They now ask only for the file's row.

## Left open

- Nothing was run at three million cells. The pace of `fleet migrate` is unchanged.
- The leader opens a connection to the node for each page, and looks through all ranges to find it.
- A node reads cold cells four at a time, under no budget of bytes.
- A statement that is inside one of SQLite's functions outlasts its 20 s.
