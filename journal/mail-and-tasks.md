# Mail between cells, and tasks that outlast a move

## Mail

**Where a letter waits.** It stays in its sender until `OnMail` has committed in the recipient. An inbox in the recipient would write each letter twice, and a
recipient that fails would still have to push back. This way a failure holds up one pair, and the sender's size limit bounds the backlog.

**What names a letter.** These were weighed on paper, against a sender that is deleted or restored:

| name | fails when |
| --- | --- |
| a counter in the sender | it goes back, and new letters are skipped as repeats |
| that counter, and a random name for the sender's life | a restore brings the old name back |
| the cell's commit number | a compaction has dropped the deleted cell, and numbers start again |
| the wall clock | it steps back, or the next holder's is behind |
| **a random name for the process, and its counter** | never, but a recipient needs a row for each process that a sender has been on |

Those rows must be dropped. A parcel has one origin, and leaves only once the removal of all earlier letters is saved, so an old origin can come again only as a late attempt.
The attempt's 30 s window opens before its letters are read, so a paused sender cannot start a fresh one. A replaced row is kept for 45 s.

A deletion or an import carries the rows into the cell's next content. A restore once did so too, and lost payments by it:
see [mail after a restore](mail-after-a-restore.md), which also gave each pair origins of its own.

**One carrier for each sender**, not each pair: 10,000 recipients would otherwise queue 20,000 transactions on the sender, in front of its requests.
One timer, a second ahead, wakes the next holder. A shorter one would fire during ordinary deliveries on a slow store, and cost a commit each time.

## Tasks

`sluice.Transact` takes a closure, which is code of the old release, so promise 3 forbids it in a cell that has moved. A result must travel as data.
A longer life for `sluice.Go` alone would not have helped either: the new holder's retry timer would make the call again while the first still ran. So the cell has
to know of the task. Its record is a timer, and so got retries, waking, export and rehearsal without new code.

A task on its cell's node sends no heartbeats, since the node knows that it runs. A move can come just before the timer is due, so it takes two missed roll calls to lose a task.
The end of a tenure is not a move: a split ends one too.

**Wrong guess.** I thought that leaving a waiting node out of the surge was enough. With the leader killed just after the last step, its successor inherited the claim,
and waited two minutes for a whole report from a node that had retired. `TestTasksOutlastARolloutAndItsLeader` found it (6b71424).

## Speed

The shapes of `BenchmarkMail` in virtual time, on a store of 20 ms, from the request until `OnMail` has had the last letter. That counts only waits for the store.

| mail | parcels of 1 MiB (e4c8309) | **of 4 MiB** (dbe3ea4) |
| --- | --- | --- |
| 1 letter, or 1,000, of 100 bytes | 20 ms | 20 ms |
| 50 letters of 1 MiB | 2.02 s | 0.98 s |
| 1 letter to each of 10,000 cells | 1.48 s | 1.52 s |

Each parcel waits for its sender's save and then its recipient's, so large letters were the worst gap. Many recipients are bound by 512 parcels on their way.
I left that: more at once would stand in front of requests at the recipients' nodes.

In real time, at a2ffa76 on a virtual machine of 8 AMD EPYC cores: `go test ./internal/node -run '^$' -bench 'Mail|Task' -benchtime 1x`, three times.

| mail or tasks | ms |
| --- | --- |
| 1 letter of 100 bytes | 23, 23, 23 |
| 1,000 of them | 72, 54, 69 |
| 50,000 of them | 2,393, 2,038, 2,141 |
| 50 letters of 1 MiB | 1,925, 1,732, 1,613 |
| 1 letter to each of 10,000 cells | 1,737, 1,732, 1,751 |
| 1 letter from each of 1,000 cells | 173, 173, 174 |
| 1 task | 23, 23, 23 |
| 1 task with 10,000 parts of 10 bytes | 404, 420, 452 |
| 1 task with 50 parts of 1 MiB | 1,116, 1,080, 1,138 |
| 5,000 tasks | 741, 914, 916 |
