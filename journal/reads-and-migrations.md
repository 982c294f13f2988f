# A read does not wait for its migration

## The problem

At full size, after a release with `ALTER TABLE … ADD COLUMN`, the median wait was 43 ms and not 10. The guess was that reads migrate their
cells, and then wait for the store as writes do. With 3 million cells, a large share of requests are their cell's first for a long time.

A small cluster showed it, with a store slow enough that a wait for it cannot be mistaken for anything else:

```sh
sluice bench one-machine --steps seed,migration --hosts 2 --nodes 2 --cells 10000 --width 256 --rate 100 --writes 0.1 \
  --subscribers=false --settle 0s --warmup 4s --hold 25s --store-latency 100ms
```

| one run each | requests | cells migrated | median wait | appends |
| --- | --- | --- | --- | --- |
| before | 2,537 | 1,401 | 118 ms | 465 |
| after | 2,517 | 1,419 | 2.3 ms | 471 |

One request in ten writes, but 55% migrated a cell, so the median was a round trip to the store.

## Options

Instructions are for one read in `BenchmarkRead`, by cachegrind with `GOGC=off`, as the difference between 2,500 and 500 reads of
different cells. A read of a cell that is up to date takes 133,000.

| option | a cell's first read | each later read | waits for the store |
| --- | --- | --- | --- |
| Save the migration, and wait. | 1,435,000 | 133,000 | once |
| Throw it away until the cell is written. | 1,380,000 | 1,380,000 | never |
| Throw it away, and save it once the cell proves hot. Not built. | 1,380,000 | at least one more migration | never |
| **Save it, and do not wait.** | 1,435,000 | 133,000 | never |

The second was the first idea. But the commit is only 4% of the cost: the rest is the `ALTER`, after which SQLite parses the schema and
compiles the app's statements again. So a cell that is only read would cost ten times as much for ever, and the status would never count it.
The last option does all that the first does, and so changes no cost in the store.

## How

A change may be marked `Repeatable`. Beside the log position of its last commit, a cell keeps that of its last commit without the mark, and an
answer to a user waits for that one. The read lease is checked as ever. The mark is only in the holder's memory, so no format changes.

It is set if the cell existed, the migrations were schema-only, and nothing else was written. Package `schemaonly` decides the second from what
SQLite compiles. A list of statement patterns was written first and dropped: text cannot show that a table is `STRICT`.

## What else rests on a saved migration

- **Promise 1.** The rows that the read saw are saved. The new tables are empty and the new columns constant, so what it saw follows from
  those rows and the release. If the commit is lost, the next holder makes it again. An unsaved write before or after it is still waited for.
- **Promise 3.** It is what makes the next holder do so: its release is no older. After a rollback the cell may lack a column that a read once saw,
  but the earlier program does not use it.
- **Operators** see a cell without migrating it. So their queries, exports, listings and backups still wait for every commit.
- **A cell's first request** makes the cell, which a listing shows. It waits.
- **The ledger** has a release's migrations before any cell is given to it, so it never depended on a cell's commit.
- **The count of cells at each schema** is of commits, saved or not, as it was.
- **Origins.** The commit is still a migration's that only adds, so a restore decides as before.

## Left open

- A read with an `Idempotency-Key`, or one that a gateway has retried, writes a record and waits.
- A migration that writes rows makes its cell's first read wait. `fleet migrate` ends that sooner.
- A read is still refused if its migration's commit is. It could be answered without the commit. [The storage quota](bug-migration-at-the-quota.md) no longer refuses one.
