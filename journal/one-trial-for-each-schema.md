# One trial for each schema

## The problem

A release that added one column took 47 s to roll over 3 million cells, against 13 s for one without a migration. On another cluster it was 52.8 s, against 11.5. Each cell was sent to
the successor, opened, migrated, and checked for broken foreign keys. But SQLite adds a plain column without looking at a row. The
result depends on the schema, and on whether the cell has room.

## Which migrations

| option | verdict |
| --- | --- |
| Parse the script. | Text cannot say it. `ADD COLUMN b INTEGER DEFAULT 'none'` fails on a `STRICT` table only if that has rows. After `CREATE TABLE IF NOT EXISTS`, an index may be on an old table. |
| Read the bytecode from `EXPLAIN`. | It shows every b-tree that is opened, but SQLite does not promise its form, and each statement is compiled twice. |
| Watch which pages a trial reads. | A table that is empty in this cell shows almost nothing. |
| **Follow the authorizer, in the cell itself.** | Chosen. SQLite's own parser decides, against the real schema. |

Package `schemaonly` allows a short list of the authorizer's actions, and takes all others for work on rows. Where the rules for
`ADD COLUMN` depend on rows, SQLite compiles a `SELECT` into the statement, and the authorizer sees it even if the table is empty. That covers
`CHECK`, `NOT NULL` with no default, a default that is not constant, a stored column and `STRICT`. It is not told of `REFERENCES` or of a
virtual generated column, so two pragmas look at the added columns afterwards. A test has 34 scripts that must not count, each in a
cell without rows, where they all succeed. It will tell if a later SQLite checks in another way.

`NOT NULL DEFAULT 0` counts as plain: no row is read for it, and it is a common way to add a column.

So nothing is classified ahead of time. A trial's result says whether it touched a row, and how large a cell it can speak for.
A successor of fa2ef7c says neither, and every cell is then tried as before.

A live cell uses the same answer to skip `PRAGMA foreign_key_check`, which reads every row that has a key. It still checks the new tables. They are
empty, but the check is also what finds a key that refers to columns which are not unique. A key that was broken before no longer locks
its cell out at such a migration.

## Which cells are alike

The target leaves 5 s beside the steps. On 160 cores that is 270 µs a cell if nothing else ran. But only 45 holders have a successor at a time, and
steps come every 40 ms, so a holder has under 2 s for its successor's start and its 16,700 cells. That asks for about 50 µs a cell.

| option | verdict |
| --- | --- |
| The count of migrations, which the index has. | Free, and unsound: an operator or a handler can change a schema. |
| A digest in each cell's index entry. | No read at all. But the entry has no bits left that fa2ef7c would keep, a program that was rolled back would leave a stale digest, and no stored cell has one yet. |
| Read `sqlite_schema` through SQLite in each cell. | It needs a session for each, and the opening of one is a good part of a trial. |
| The fingerprint in the cell's header. | It is there already, and the pool of connections relies on it. But it covers the tables' page numbers, so lazy migrations give equal schemas many fingerprints. Cells with a virtual table have one each, and those with statistics have none. |
| **The fingerprint, as the key to a cache of digests.** | Chosen. SQLite reads `sqlite_schema` once for each fingerprint, and in each cell that has no usable one. |

Nothing new is stored. Two cells are alike if the digest, the count of migrations, the page size and the schema format are equal. A cell has
room if it is below the limit by twice what the trial's cell grew, and 32 pages.

`BenchmarkScan` gives the processor time of holder and successor together, for 5,000 small cells in packs on the holder's disk:

| migration | µs a cell | 3 million cells, in core-seconds |
| --- | --- | --- |
| an index on an old table, tried in every cell | 456 | 1,370 |
| an added column, tried once | 20 | 60 |

Of the 20, about 7 are the read of the cell's first block, and 2 the listing of the cells. A stored digest could save little more than the 7.
A large cell costs a block of 256 KiB, and a cell that is only in the store costs a request, as its trial did.

A backfill would now read each cell twice, for its schema and for its trial. So a holder stops reading schemas once 64 more cells
have needed their own trials than were spared. While it spares cells, it also does not have the successor copy each range again.

## The last look

A handoff first looks at the cells that were written since their turn. It used to wait until those writes were saved, since a cell may leave
its node only then. A busy node nearly always has such a write, so that put most of an append before each step. On one loaded machine with 36 nodes, a
step's order took 24.5 ms with the migration and 11.7 without. A spared cell goes nowhere, so now only a cell that is sent waits.

The same run waited 24 ms a step for `cells_rehearsed`. A range of spared cells takes under a millisecond, and the rest after it can take several on a
loaded host, so short rests are now saved up. Neither change has been timed by itself.

## What is given up

A spared cell is not opened, so damage beyond its first block is not found by the rehearsal. That was never the release's fault, and was excused.
An app with `App.Check` gains nothing. Each holder learns for itself, so a fleet makes one trial for each schema on each holder.
