# Migrating idle cells

## The problem

A cell migrates when it is used, so an idle one never did. Nobody could know that a backfill was complete, or that an old migration would
still work in the last cell, and each cell's first reader paid for it. The target is 3 million cells on 180 nodes in 3 minutes, under
full traffic and within the limits on waits.

## Who keeps the progress

| option | verdict |
| --- | --- |
| The command reads every cell through a gateway. | It ends with the command, runs the app's handlers, and cannot see a busy node. |
| A job in the controller gives out ranges, as a restore's does. | A restore needs that for its saved plan and its exact counts. Here it would add calls that last minutes, and retries for every move. |
| **A flag in the fleet's record, which every order for a report repeats.** | Chosen. |

Each cell's number of migrations is already in its node's index, so the cells are the progress. A node lists what it holds and migrates what
is behind. It reports the ranges in which a listing found nothing left, and a listing returns only once all that it shows is saved. The job ends
when those ranges cover the key space. A handoff, a split, a lost node and a new leader need no code, and the record is written twice.

A flag that says "done" for a whole node was the first idea. But a report from before a move would then speak for ranges that came after it.

An order for a report already has the leader's epoch. A node ignores one that is older than the last, stops at the first without the flag, and
stops by itself after 5 s without any. So `--cancel` takes effect within about a second of its return, not before it. A cell that is migrated
in that second has only what its next request would have given it.

The price is that no count of migrated cells outlasts a node, so the status says how many are left. A new leader has the failed cells tried again.

## When it must not run

A finished rollout is judged for another minute. A job that began then would spread a migration that blanks notes from the cells that users have
touched to all of them, and a restore would have to take them all. Refusing would break `deploy --wait` followed by `fleet migrate`, so the job waits. Nodes
still list their cells meanwhile, and a job with nothing to do ends at once. A release that is only unproven is not held: an idle fleet's stays so for ever.

A fleet restore stops the job for good. Pausing would have it apply again, to every restored cell, the migration that the operator has just undone.
A restore of one cell only holds that cell, since it should not end a job over millions. A deleted or purged cell is checked for in its turn, so
none is made again, and a purge takes its name out of the failures in nodes and in the record.

A request saves a migration that overfills its cell, or the cell could not be read. The job does not, and names the cell.

## The pace

The roofline: 3,000,000 / 180 / 180 s is 93 cells a second for each node, or 10.8 ms for each cell.

| resource | needed for 93 cells a second | allowed |
| --- | --- | --- |
| processor | 1.4 million instructions for an added column, so roughly 5% of a core at 0.5 ms | a quarter of one core, which is enough up to 2.7 ms a cell |
| round trips | 43 ms each at full size, so waiting for each cell would give 23 a second | one for each round of 20 ms or 512 KiB |
| bytes | a backfill of the benchmark's cells wrote 6.7 KB for each to the store: 112 MB/s in all | 250 MB/s of changed pages, which is about 200 cells a second for each node |

So bytes should bind first, at about half of the time allowed. The first budget was a restore's 500 MB/s, which buys speed that nobody asked for with the store's headroom.

One cell at a time bounds what a request can queue behind. The share falls to a twentieth while the gate has waiters or the host has under 15% idle,
and never to nothing. Work is measured by the clock, so contention that neither signal sees slows the job too. A round that takes over 150 ms to save is followed by twice the excess.

Two nodes with 16,700 cells each and 222 requests a second each, as at full size, migrated a backfill in 100 s: 152 cells a second each. No request failed, and
p99.9 was 155 ms against 99 before. That was one run, on a machine that other work overloaded, and with no limit on bytes that mattered. It says nothing about a store that 180 nodes share.

## Finding what the store bears

The first adaptive rule halved a node's share after any round that took twice the fastest, and grew it by 3% a round. It had two faults. An idle S3 has that many slow
appends, so the share sank to its floor. And growth by a ratio never evens out the nodes' shares, while the job ends with the slowest node.

Strain is now judged by the median of 13 rounds, against twice the least such median. It cuts the share to 0.7, and otherwise the share grows by 1/64 a second.
`TestAFleetsMigrationIsSlowedByStrainAndNotByATail` models 180 nodes that change 21 GB, on a store whose waits rise with its use five seconds later. These are its seconds,
and in brackets the store's peak use. The model's queue is a guess, and the rule has not been run at full size.

| store | it bears, MB/s | the first rule | now |
| --- | --- | --- | --- |
| fast | any | 126 | 115 |
| fast | 200 | 279 (0.88) | 214 (0.85) |
| fast | 100 | 438 (0.91) | 326 (0.94) |
| S3-like | any | over 3,600 | 150 |
| S3-like | 200; 100 | over 3,600 | 245 (0.74); 447 (0.82) |
| slow | any; 200; 100 | over 3,600 | 234; 253 (0.50); 336 (0.71) |

So three minutes are met only where the store has room to spare. A median of 7 took 209 s on an idle S3-like store, and one of 25 let the peak reach 0.95. So did a cut to 0.8.
Growing while the store is strained was faster, but then a share stops falling at about a half, however slow the store is.

## Left open

- One very large cell is still one commit, and holds up its node's log as it would for a request.
- Cells that are not on their node's disk are read from the store one at a time, and that wait counts as work. Such a fleet takes many times as long.
- The autoscaler sees the job's processor time as load, and its reads push other blocks out of the cache.
- A controller of protocol 3 drops the job when it writes the record. `--wait` then says so, and the command must be run again.
