# A commit says who made it

## The problem

A restore to before a release took every cell that had a commit stamped with that release. But most commits are not the app's. A node
records the answer to a keyed read, closes a socket, delivers a letter, sweeps and shrinks, and an operator repairs. Each of those made a
cell lose its later writes: one new empty table cost 388 of 400 cells a write. A restore's own commit looked like any other write too, so a
repeated restore undid everything again, and a deleted account came back.

`TestARestoreTakesOnlyTheCellsThatTheReleaseChanged` has 30 such stories. The old rule got 22 of them wrong.

## What a commit says

A maker (upkeep, the app, a migration, an operator, a restore), an impact on the data that the app can see (none, schema added, data
changed, replaced), and whether mail moved. A restore adds its ID and how many commits it went back over.

The app can see its tables, and the timers, mail and tasks that its code set. A timer that fires, or a letter that arrives, and whose callback
writes nothing, is upkeep. That is a choice: a bad release that silently drops a job is not found by it. The other choice would take every cell with
an idle periodic timer, and lose its user's later writes.

## Telling the app's write from Sluice's

Both are in one SQLite transaction, and so in one patch.

| option | why not |
| --- | --- |
| Whether a statement tried to write | `UPDATE … WHERE` that finds nothing would count, and so would the removal of a timer that fires. |
| Which tables the changed pages belong to | A page does not say. It takes a walk of the b-trees for each commit. |
| SQLite's pre-update hook | A call out of WebAssembly for each row, and a comparison of each column. Not built. |
| Rows changed during the app's code, less Sluice's own | Built. It counts a row that gets the values it had, and one that a savepoint takes back. |
| **That, and then flush SQLite's cache and see whether any page differs** | The commit does not write the flushed pages again, so the flush adds little more than one comparison. |

Instructions for one write of `BenchmarkNode/one_cell`, by cachegrind with `GOGC=off`, as the difference between 8,000 and 2,000 writes:

| | instructions | allocations |
| --- | --- | --- |
| without origins | 294,000 | 134 |
| origins, by the count of rows | 295,100 | 134 |
| and with the flush | 297,900 | 134 |

Two cases are left to the count, and so err towards "changed": a cell with a virtual table, since FTS5 holds writes in memory until the commit, and a run
in which Sluice wrote too, since its pages differ.

## Migrations

A migration only adds if the cell keeps every table, column and row that it had. It may fill what it adds. The first idea was that any row written is a change.
But then an app with a seed row in its first migration loses every cell that a read created under the bad release, and the common "add a column and fill it"
takes the whole fleet. The errors are not alike: a cell that is wrongly left is listed and can be included, and one that is wrongly taken loses writes.

SQLite's authorizer names each table and column that a statement or its triggers can write, when it is compiled, so a backfill pays nothing for each row. It does not say what an
`ALTER TABLE` does. The functions that SQLite calls to rename and to drop do, and `TestAMigrationOnlyAddsUnlessItChangesWhatTheCellHad` pins them. A table that
is rebuilt counts as changed even if every row survives. Two changes got past the authorizer at first: an `AUTOINCREMENT` counter that is set back, and the rows that
`UPDATE OR REPLACE` deletes while it fills a new column. Both are looked for only in scripts that have those words.

Adding a column to one of five tables took 1.32 million instructions. Reading every table's columns first made that 1.89, which was not expected. Only an
`UPDATE` needs them, so other scripts read only the names: 1.49.

## Where it is stored

Programs built from fa2ef7c refuse any format but 1 and 2, and must read what new nodes write, since a fleet can be rolled back to one.

| option | why not |
| --- | --- |
| Format 3, once every process can read it | A rollback to an old program could never be allowed again. |
| Log entries of an epoch that no lease has, and the unused name in a trail's steps | Three carriers with the handoff's stream, and a trail for every cell with one step. |
| A row in the cell | A survey would open every state. A deleted cell has no file. |
| **The high half of the schema's number** | It is read as 64 bits and cut to 32, in every log, tail, handoff, pack and volume, by one function. |

It takes four or five bytes in each commit and step, and no memory, since it fills padding. `go test ./examples/notes -run Upkeep -hours 2 -v` left
76.6 MB of history after three simulated hours, against 74.8 without, in one run each. Runs differ by about that much.

An old program drops the origins of what it packs or compacts, and they become unknown. Besides the unit test, which has the old decoder, this was checked once with
fa2ef7c's own source: it recovered a killed new node's log, read 24 past states from packs and volumes with restores in them, compacted, and the new code read those again.

A restore's ID and distance do not both fit in 32 bits. The distance could have been worked out from the controller's record of that restore, but then no cell could be decided
from its own history, and records expire. So a restore is two commits, saved together, and the first changes nothing and has the distance. It counts commits, because steps are grouped anew at each checkpoint.

## Steps and positions

A step was a second of one release. It now also ends where the origin changes, and where a cell is deleted. Ending it at every change would give a cell that sends mail a step for each
commit, since writes and deliveries alternate. So upkeep joins the write before it: nobody needs the state between them.

A checkpoint can cut a step in two, but never joins two. So a boundary that was once seen stays, and a position is a commit number and a second. The second is that of the commit
before or after it, because the one before may have expired. Only the newest state can stop being a boundary, so an undo names "before restore N", not a position.

## The decision

Restores make a cell's steps a tree, and `protocol/undo` asks only about the path to the present. "Already undone", "undone, but that was undone" and "partly undone" then need no rules of their own.

- An operator's statement before the harm stays. One after it is lost with the harm, and the cell is marked: nobody can tell whether it repaired everything.
- An import or a deletion leaves nothing of what came before, so only harm after it counts.
- A deletion by the bad release's own code is its write, and is undone, although a user may have asked for it. Any other deletion stays, in every kind of restore, unless the operator includes it.
- A later migration is not a later write, since it runs again.

An order is checked once more in the cell's turn, against all its commits. If some are not saved yet, the cell waits for the store once. Without that, a cell deleted
between the survey and the commit would come back, and the distance would be wrong.

## Commits without an origin

They are compared: the app's tables in their old columns, and its timers, mail and tasks. A run of such steps is compared by its ends, so a busy cell costs two comparisons and
not one for each second. A cell that the release never touched costs none.

A comparison does not say who made a change. Played without origins, 9 of the stories ended wrongly: an operator's repair was lost, an imported cell was deleted, a deleted
one came back, and a migration that filled a new column cost a later write. This was first written down as a limit. It is mostly not one, because nearly all of the app's code leaves a sign in Sluice's own tables:

| who | the sign that a program of fa2ef7c leaves |
| --- | --- |
| a request that writes | its recorded answer, with or without a key |
| a timer, a task's result, a socket | the row that the cell had before |
| a letter | its sender's last postmark |
| `cell exec` | its receipt |
| a migration | the count of migrations |
| an import | a schema that is made anew, with none of the cell's recorded answers |
| an operator's deletion, or `Transact` in a task of `sluice.Go` | none |

So a cell whose data differs has its steps looked at one by one, and those with no sign of the app get an origin (`celldb.Attribute`). All but one of the 9 now end rightly. Any doubt leaves a
step the release's, since a cell that is taken is listed and an untouched one is not. Only a step without a sign costs a comparison of the app's tables.

The first version overlooked `Transact`, and took a task's write for an import, so the restore left that harm in place. It was found by listing every caller of the app's code in fa2ef7c.
A task ends when its cell moves to another release. So a change with no sign is an operator's only until that release's code has first run in the cell.

It stops after 64 steps. A busy cell has a step for each second, and a day of them would outlast an order. Bisecting would find a
change of data, but not an import between two of the app's writes. What the stored commits do not have, and no design can bring back:

- who made a change, if the app may have run in the same second. An old program stores that second as one step;
- whether an operator or a task deleted a cell in which the release had run. That is the ninth story;
- where a restore went back to. It counts as a later write, so a repeat takes that cell again and marks it. One that left no record passes for an import;
- a letter that was sent and delivered, or a task that began and ended, within the run and with no other write.
