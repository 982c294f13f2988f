# Erasure

The engine could already take an emptied cell out of its range's packs and history ([history](history.md)). What was missing was all around that:
who remembers the wish, which other places have copies, and where a name stands.

## Where the wish is kept

| option | why not, or why |
| --- | --- |
| The admin API stores an intent, then deletes | A leader that dies between the two leaves an intent with no deletion. The next must either delete, perhaps a second time and after new writes, or erase a cell that nobody deleted. An app has no admin API at all |
| Delete, then store an intent | A crash between the two leaves a cell that is deleted and never purged, and nobody knows |
| A list in the fleet's record | Every purge swaps the record that a rollout's steps swap, and names are in its every revision |
| **A mark in the deleting commit** | Chosen. The mark is one of Sluice's own timers, so whichever node holds the cell files the intent, and reminds the leader every 30 s. The command and the app share all of it |

The intent is an object of its own, because the name must leave the cell before the last flush. A receipt with no name replaces it, and stays:
it is how a repeated command knows not to delete again, and what `--wait` looks for. The fleet's record has only a flag for a new leader, and the hosts that were away.

## What reading the code showed to be wrong with the plain plan

- **A remnant hides the deletion.** A deleted cell keeps its last requests' ids for 45 s, so its file is never empty. If it is written again in that time, its history has no empty
  state, and an erasure finds nowhere to stop. Two commits in a row would leave a moment at which a crash loses the ids, and a retry runs twice. So a purge's commit
  is *afresh*: an emptying and the remnant go in one log slot.
- **A restore brings the bytes back as a new life.** While the mark stands, a restore is refused. A past that was read before the erasure is refused at its commit, by a counter on the node.
  A restored or imported file loses any mark of its own.
  That was not enough for the name: a fleet's restore that had listed the cell stored a remnant after the purge had ended. It now passes over a cell with no commit since its point, and the counter moves again once the name is erased.
- **A flush dropped every copy that no lease of the node named**, so a trickle of purges would have undone a successor's prefetch again and again. It now drops only packs that could hold a purged cell, and waits for copies that are being written.
- **A supervisor kept the files of a node whose record was torn** for a day, and no controller knew of them. It deletes them when it starts.
- **A sleeping preview never expired anything.** Waking it a fixed time after it fell asleep fails, since each visit would put that off. Its node reports when its range next has bytes to delete,
  and that joins its timers. It also deletes replaced packs before it retires: it used to leave them for a sweep that a short waking never reaches.

## Names

| place | what was done |
| --- | --- |
| a recipient's row for each sender, kept for good | has a digest in place of the name |
| the engine's errors, which reach events and logs | give the hash |
| the controller's log, which goes to journald | names no cell. Taking names out in the journal itself changed six transcripts, which read that log, so the role's logger does it |
| events and verdicts | rewritten when a purge ends. The leader remembers the names, since evidence that is older than the purge can still become a verdict. A new leader does not, so each node also drops them from its own evidence when it flushes |
| nodes' logs | Hashes in place of names would leave whoever is on call with nothing to look up, and a line has the cell's paths and panics too. So the supervisor blanks whole lines in place |
| a host that was away | Keeping names or digests for it would keep them for as long as it is away. It blanks the lines about all cells instead |
| a host that was forgotten, expired or drained | No purge knows of it, and a list of all past hosts would only grow. It finds its own record gone, and blanks the lines about all cells before it writes that again |

## Rounds

[A job](purge-job.md) has since replaced the rounds and clearings below.

One purge costs a merge of its range, a trim of every node's log, and a wait for the lanes. Only the first grows with the number of purges, and only until each range has one.
So the leader takes all intents at once, and saves no progress within a round.

Lanes are waited for by number: the slots that existed after the erasure must be gone. A relay may move a stuck node's batch to a later slot, so after a lost node or a slow flush the wait is made twice.
That rule is argued, not modelled.

## What a review found

Each was first shown by a test that failed.

- **A task wrote into its cell's next life.** A task from `Go` now has a context for its cell's life, which the overwriting commit ends in the cell's turn. It is kept until the tenure ends, not
  until the task returns, since a task may leave goroutines behind. A started task may go on through a restore, so for it the pledge in the cell decides.
- **A node with a damaged log stalled every purge.** The wait for copies, a *clearing*, now goes on beside later rounds after 10 s. Starting it again for each new purge would let a stream of purges keep
  any from ending, and one for each round has no bound. So there are two: the older is never disturbed, and the newer is taken over by the next.
  The first guess was that this was all. The test showed that the command did not even reach the cell: it waited for every range to have a node. It now waits for its cell's.
- **A half-erased history looked damaged** to a fleet's restore, since volumes are rewritten in any order. The restore now tries again while the cell has a stored intent. The mark would not do: it is gone before the name is erased.

## What stays slow

The name stays while the remnant must: 45 s after a write, and 11 minutes after mail or a keyed `sluice.Purge`. Dropping it sooner would let a retry write the user's data again.
The first run of `TestPurgesOnMixedWork` failed on just that: it closed accounts with an idempotency key, and gave their names two minutes. It now has both kinds, and demands of the keyed one only its rows.
The bytes do not wait: they go in the first round.

## Times

`sluice bench one-machine --steps seed,purge --settle 0s --cells 100000` at b42d481, once each, with every role on one machine of 8 cores and a store of 20 ms. No request failed.

| | `--nodes 6 --rate 2000` | `--nodes 60 --rate 1500` |
| --- | --- | --- |
| a cell that was just written | 52.8 s | 54.1 s |
| a cell at rest | 3.7, 3.5, 4.0 s | 16.8, 20.6, 10.1 s |
| 500 at rest, of which asking for them | 33.2 s, 7.4 s | 52.2 s, 10.2 s |
| other requests' p99.9: before, during | 35, 64 ms | 38, 642 ms |

The first guess was that the 500 were bound by each range's round trips, so 7d7c3dc lists a range's ancestors together and erases eight ranges at once on a node. Watching `sluice status` in
the next run showed that this was the lesser part: 413 cells were erased in 6 s, and then waited at least 19 s for one lane, which was not the one that an earlier round had waited 3 s for. That run was ended before its result.
The likely cause is a standby lane. It has few batches, its relay hears of no node's trims, read their records only after 10 s of silence, and amended its own only every 10 s.
A relay now reads after 3 s, and amends whenever its trim mark has moved: at most one more PUT a second for a lane. Neither change has been timed.

Why the other requests waited so long with 60 nodes is not known. All nodes flush at the same moment, and there they share 8 cores with 500 commands.

## Commands beside damage

`cell list` and `backup create` waited for every range to have a node. Beside a damaged log they gave up after their patience, and named nothing. Failing at once with the object's name
would have been simpler, but a backup matters most when the store is losing objects. So the controller tells ranges that are *stranded* from those that are only moving, both
commands do the rest and exit 1, and commands that need a stranded range fail at once (340dc0b). A list leaves ranges out only for a client that asks for that: an older one would take it for whole.
A node counts as stranded only once its takers have reported, since a recovery that meets one damaged lease has moved all the other ranges.

## Writes that land late

The audit's seed 203 at 4abd7d3 found a purged cell's name in a pack, after `--wait` had returned. The store was landing cut-off writes 4 s late. An upload had been repeated, the purge had deleted that
pack, and then the first attempt had landed. In the simulation the bytes came back too, and on real processes so did an intent, with the name. The design had thought of a paused node, and not of the store.

| option | why, or why not |
| --- | --- |
| A node remembers its uploads of unknown outcome, and a purge waits only for those | Free when all is well, but the node may have exited or died |
| The same, and a new holder waits as if it had one | Ranges that keep moving would never be purged |
| Erase a second time | It skips a cell that has been written again, and stalls behind a new split |
| **The last clearing waits 10 s, has the holders sweep, and only then flushes** | Kept. It needs no memory of who sent what, and covers slots and intents too |

Only the last was built. The quickest purge now takes 12 s, not 4. No wait can outlast every delay, so the manual states the 10 s, and the hourly sweep takes the rest.
`TestWritesThatLandLateDoNotUndoAPurge` failed before the change.
