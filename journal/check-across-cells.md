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
| An entry that is always refused holds up only its own cell. | With 40 such cells on two nodes, another cell whose POST had failed once waited 39.5 s. The node rested 2 s after each cell in its line of repeats. | The line's cells share that rest, down to 100 ms each, and the same cell waited 2.0 s. What is left is a known issue. |
| `Ask` returns the text of `OnAsk`'s error. | TypeScript can only throw, which counts as a panic, and a panic's text goes only to the log. | The manual says so. |
| A command with an earlier restore's key is that restore. | `--where` named a column that the rolled-back release had added. A restored cell lacks it, so the repeat exited 2. So did another restore, over a cell that it would have left alone. Neither changed anything. | A known issue. The plan is made before the key is looked at. |

The first mend has a price. A consumer that is away now gets up to ten small repeats a second from a node with many waiting cells, in place of one in 2 s. Letting a cell's first repeat go to
the front was considered, but that does not help a cell that fails twice. The test is `TestARepeatDoesNotWaitOutTheRestOfEachRefusedCell`.

## The tester's wrong guesses

- The checker first called one row of a query stale. The query had come between a restore and its `OnRestore`, as the manual allows. It now accepts that one state, in queries alone.
- An entry is sent even if its transaction deletes the cell, and comes before the `delete`.
- An outbox takes the entry that crosses its bound, so it can pass that by 1 MiB.
- A cancelled restore's command went on without `--resume`. It left alone the cells that had gone back and been written to since.

## What was not tried

Wrong clocks, on which epochs depend. Damaged objects, a full disk, and programs of 0.3.0. Questions from tasks and sockets. A consumer over HTTPS, or one that hangs for 30 s.
Mail between cells in a restore with `--where`. A search of the disks for a purged entry's bytes. Fleets of over 6,500 cells. The machine was busy, so no time here is a figure.
