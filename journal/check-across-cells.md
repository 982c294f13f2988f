# A check of questions, the feed and the commands for all cells

An independent tester (a model) wrote one app from the manual, in Go and in TypeScript, and ran it on real clusters: three hosts, two controllers, two gateways and a store,
each in a network namespace. It read the source only after its first runs. **It found no lost write, lost entry or stale answer.** Three lesser promises did not hold.

Each write of the app adds a random token to its cell's chain and to an FTS5 index, and emits it. Each question returns the newest token. So the feed puts all of a cell's
states in order, even across restores, and each answer and each row of a query can be placed in that order.

## What was promised

| of | promise |
| --- | --- |
| an answer | It shows every write that was answered before the question, and none that is not saved. It comes from its own fleet. Two cells never deadlock. Without an answer, the handler is undone. |
| the feed | Each saved entry arrives, signed, after those before it. None arrives of an undone or rehearsed transaction, or of a preview. A restore, import, deletion or purge begins an epoch. The consumer ends equal to the cells. |
| `fleet query` | With exit code 0, it has read each cell once, with all that was acknowledged before it began. `--at` shows no later write. |
| `fleet mail`, `fleet import` | Each cell gets one letter or file, however often the command is cut short and repeated. |
| a restore | `--where` takes the cells that match and no other. Under a key, or as the same command, it takes no cell twice. |
| `OnRestore` | It runs once, with its cause, before the app's other code. |

## What was tried

Clients wrote, asked and deleted, from handlers, reads, `Admit`, timers and a preview. Meanwhile all the commands ran in loops, with deploys, migrations, rollbacks, scaling and purges.
Nodes, hosts, leaders and the store were killed and paused, and gateways killed. Hosts were cut off or lost their disks, and the store was slow or lost its replies. The consumer refused, delayed or hung up.

| app | faults | requests | answers checked | entries |
| --- | --- | --- | --- | --- |
| TypeScript | 0 | 14,495 | 7,930 | 14,682 |
| Go | 11 | 21,048 | 11,658 | 21,427 |
| either, by release; 6,500 cells | 14 | 52,734 | 26,405 | 42,390 |
| TypeScript | 24 | 24,612 | 13,207 | 17,834 |
| Go | 39 | 39,458 | 21,703 | 27,025 |
| either, after the mend | 44 | 36,780 | 19,348 | 26,404 |
| Go, after the mend | 10 | 19,305 | 10,745 | 19,855 |
| TypeScript, after the mend | 24 | 31,778 | 17,471 | 23,822 |

All eight records fit the promises. The checker found each of 13 errors that were planted in a record, such as a stale answer, a missing entry and a second letter. None was planted in the product.

Other runs aimed at single promises, and these held:

- A leader and nodes were killed in the middle of an import, two queries, a letter and a restore of 1,500 cells. Ranges split during the queries and the letter.
- Every process was killed and every host's disk wiped while 1,500 deleted cells had entries waiting. All arrived.
- 700 clients at once had cells ask others that still lacked a migration. 1,500 restored cells each asked one of their number from `OnRestore`.
- 200 cells came to equal schemas by different ways, with FTS5 and R*Tree, during a rollout that migrated them. Their 8,000 answers were those of Python's SQLite.
- Bad names, payloads, SQL, files and roles were refused, and changed nothing.

## What was found

| promise | what happened | now |
| --- | --- | --- |
| An entry that is always refused holds up only its own cell. | With 40 such cells on two nodes, another cell whose POST had failed once waited 39.5 s. The node rested 2 s after each cell in its line of repeats. | The line's cells share that rest, down to 100 ms each, and the same cell waited 2.0 s. Such cells now have [a line of their own](the-feed.md#a-consumer-that-stays-away). |
| `Ask` returns the text of `OnAsk`'s error. | TypeScript can only throw, which counts as a panic, and a panic's text goes only to the log. | The asker gets the text, and the log the stack. |
| A command with an earlier restore's key is that restore. | `--where` named a column that the rolled-back release had added. A restored cell lacks it, so the repeat exited 2. So did another restore, over a cell that it would have left alone. Neither changed anything. | Mended: see below. |

The first mend has a price. A consumer that is away now gets up to ten small repeats a second from a node with many waiting cells, in place of one in 2 s. Letting a cell's first repeat go to
the front was considered, but that does not help a cell that fails twice. The test is `TestARepeatDoesNotWaitOutTheRestOfEachRefusedCell`.

For `--where`, three mends were weighed:

| option | verdict |
| --- | --- |
| A missing name means no row. | A typing error would then restore nothing and exit 0. |
| The same, in cells that a restore has touched. | `added = 7 OR text = ''` would silently leave a harmed cell. |
| **The node reports the missing name, and the leader refuses only if it would take that cell.** | Chosen, since the statement's answer cannot matter elsewhere. It covers deleted cells too. |

A repeat under a key is also recognised before any cell is read. The test is `TestAStatementNeedsItsColumnsOnlyInCellsThatTheRestoreWouldTake`.

## The tester's wrong guesses

- The checker first called one row of a query stale. The query had come between a restore and its `OnRestore`, as the manual allows. It now accepts that one state, in queries alone.
- An entry is sent even if its transaction deletes the cell, and comes before the `delete`.
- An outbox takes the entry that crosses its bound, so it can pass that by 1 MiB.
- A cancelled restore's command went on without `--resume`. It left alone the cells that had gone back and been written to since.

## What was not tried

Wrong clocks, on which epochs depend. Damaged objects, a full disk, and programs of 0.3.0. Questions from tasks and sockets. A consumer over HTTPS, or one that hangs for 30 s.
Mail between cells in a restore with `--where`. A search of the disks for a purged entry's bytes. Fleets of over 6,500 cells. The machine was busy, so no time here is a figure.

## A second check

Another independent tester (a model) followed the manual on `sluice up`, with one app in both languages and up to 2,000 cells. It too found no lost write, lost entry or stale answer.

| what happened | now |
| --- | --- |
| After a failover during an outage of the consumer, the status showed no backlog while entries waited. | [The new holder searches for them.](the-feed.md#a-consumer-that-stays-away) |
| `fleet mail` gave a Go app's error for each cell, but only "the handler panicked" for what TypeScript's `onMail` threw. | It gives the text. |
| `fleet query --dry-run` passed a mistyped column without a word, and the query then failed in each cell. | Both name the column first. Neither refuses, since an imported file may have it. |
| With `--where`, "It deletes 1 of them" followed the line about the cells that the restore leaves alone. | It follows the line about those that it takes. |
| The manual filled a new index by mail, but its example had no `OnMail`. SQLite 3.40 could not read the example's index. | The example's test fills the index so, and the manual names the version. |
| With `--at`, a `--where` on the undone release's column is refused if a cell that has changed never had that column. With `--before-release` it works. | Still refused, for the reasons above. The manual gives the way on. |
| `admit(request, { ask })` threw, since a method needs its object. A restore that deletes a cell sends `restore`, and no `delete`. | Unchanged, and the manual says so. |

These held:

- `backup restore` and `fleet migrate` each reached all 2,003 cells, though the fleet grew and a node and the leader were killed meanwhile. A purge ended after the same.
- 300 questions were all answered while nodes were killed.
- The command that printed a query's 1.2 GB of rows used at most 182 MB of memory.
- A consumer that hung for over 30 s showed in the status. A purged cell's waiting entries never arrived, and their bytes were left only in the index of `sluice store`, as the manual says.
