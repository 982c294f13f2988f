# Damage is one record, holds only its range, and ends by one command

## The problem

Six known issues had one cause: Sluice had no idea of damage, only reactions to failed reads.

| issue | what happened |
| --- | --- |
| DATA40 | Failed reads lived in one node's memory, so the status forgot them at each move. |
| SERVE27 | Any damage closed `all_ranges_held`. A pack that was lost for good held every deploy and drain, and nothing could end that. |
| PAST1 | So that a range could merge again, a timer gave up a replaced cell's past after an hour, or 4 minutes. |
| SERVE45 | So that a replaced cell would end the hold, failed merges packed the tail early. Other cells' deletions used that up. |
| K4.15 | A garbled slot could be neither kept nor erased, so every purge waited for ever. |
| K1.10 | A cell that was overwritten blindly forgot which files it had had. |

Each fix had made the next: the hold needed the timer, and the timer needed the early packing. All three stood in for a person's decision that the data is not coming back.

## The rule

1. A range is damaged while its lease names a pack that the store has lost or corrupted. Its holder says so in `damage/RANGE`.
2. The holder uploads the pack again if its disk and the store have all of it between them.
3. A damaged range moves, splits and is drained like any other. Only damage that is first met in a rollout pauses that, until `rollout resume`.
4. Only `sluice fleet repair --yes` gives data up.

## The record

**What counts as damage.** A read of a pack fails, a lease of the node still names that pack, and the node is not fenced. That one test, at the three places that read packs, replaced
a list of failed reads by cell, and their repetition on the cell's present packs. A stale image fails it, since no lease names its pack any more.

**It is a hint.** It has packs' names, a cause and the time when each was first met. Each holder scans such a pack once, and then reads one flawed block every 5 s. So the record needs no conditional write, names no cell,
and a stale one costs a scan. Nodes of 0.5.0 ignore it, and refuse damaged cells as they always did.

| who reads it | requests in a rollout at full size | why not |
| --- | --- | --- |
| a field of the lease | none | Nodes of 0.5.0 drop it. |
| one GET beside each takeover, as was planned | one for each range, about 8,500 | It adds half to a rollout's requests for leases and packs. |
| the leader, who tells the nodes | one listing for each fleet and leader | Previews make that thousands at each change of leader, and the engine would need a leader to be right. |
| **each node lists `damage/` after it has gained ranges** | one for each node and step, and one an hour | chosen. No request waits for it. |

The figures are counted from the design, not measured. The price is that the status can lack the damage for a quarter of a second after a move, and for as long as a node of 0.5.0 holds the range without reading it.
The record is saved before the failed read is answered, or a handoff just after could leave without it.

**A bug that only real processes showed.** The next holder of a range without an index meets the damage as it loads the range, before its listing. It dated the damage anew, and so paused a rollout that had just been resumed.
A node now reads the records before it calls anything news: `TestALostPackIsNoNewsToItsNextHolder`.

**The 30 s memory stays** for damage to leases, logs and catalogs. The leader repeats the orders that meet the first two, and a catalog harms no cell. None of them is a pack of a held range.

## Moves

The new gate `no_new_damage` holds only the release. It compares the time in the record with the release's, and with that of the last resume. For a node of 0.5.0 the leader takes the time of its own first report, and remembers it by the pack's name.
At first it remembered it by node. On real processes the deploy that upgraded such an app then paused at 3%, since the first node of 0.6.0 found no record.
A range that lacks a pack no longer counts as restoring, which had needed a special case in rollbacks.

**Migrations.** The rehearsal used to wait for a damaged cell, since a migration might fail on it once it was back. Now it excuses the cell, and the same report names the damage. If that is news, the rollout pauses.
A cell that comes back applies its migrations in its first transaction, before any of the app's code. If one fails, that cell answers 500 and keeps its data, where it had answered 503.
To hold every release for it would have been SERVE27 again.

**The alert** `SluiceCellsUnserved` had gone by the gate, and would have fallen silent. It now also reads `sluice_fleet_damaged`.

**A lost log or lease still holds steps** (SERVE70), since its ranges have no node to move from. A repair ends that for a log.

## The repair

| what is lost | who may have lost writes | how it ends |
| --- | --- | --- |
| blocks, while the index is known | the cells whose present state needs one | Those are overwritten. A merge then drops the pack, and marks as lost the past that needed it. |
| an index | any cell of the range | One swap puts a merge of each cell's last whole state, and a gap, in place of the packs. Each cell is overwritten. A second swap removes the gap. |
| part of a log | any cell of the node | The node's record says that it is given up. The next fencer adds a gap and what it can read to each lease, which makes it the case above. |

**The gap** is a pack of size zero in a lease. It was the step that made the rest small. A cell that has gone back must not serve until it has a new epoch in its feed and new runs of mail, and a crash can come between.
A phase in the damage record would not do, since that is read late, and not at all by 0.5.0. Every version refuses a range whose pack it cannot read, so the gap needs no new format.

**Overwriting** goes through the code of a backup's restore. So keys, the feed and mail are handled once. A backup's cells come in the same call as the order. If they came after it, a cell would serve as empty in between, and those writes would be lost.

**Giving up a log is a field of the node's record,** not of an order. Recoveries, the janitor and purges all fence logs, and none of them had to change. A log whose end is lost is sealed past every batch that is left, since a seal in a hole would not stop its node.
A dead relay's lane with a garbled slot is deleted once no node's record names it.

**History.** A lost pack of fresh commits leaves the volumes true, so they stay. If a merged pack is lost, or a cell begins afresh after the hole, some volume no longer leads up to the packs, and the range's history begins again.

**A trap.** A cell of over 1 GiB spans several packs, and only the later ones say so. If the last is lost, the first looks whole. So a piece that does not reach its cell's end, just before a lost pack that may continue it, counts as lost too.

**A wrong guess.** We took a missing pack whose cells had all been replaced for damage to the past alone. It is not: the next holder cannot read the index, and so cannot serve the range. It counts against health, and is cheapest to repair before the range moves.

## Naming the letters

A lost state cannot say what it had sent and had, but the other cell of each pair can. After a repair, every cell is asked which letters it has delivered to the repaired cells, or had from them. Then each repaired cell is asked which of those it knows.
It is read last, so a letter on its way raises no alarm and mail need not be held. An app without `OnMail` has no cell read.

| option | why not |
| --- | --- |
| List them before `--yes` | Each state that is left, and each backup's, would have to be opened without being written. |
| Save the list | It names cells, and a purge would have to find it. |
| **Compare the cells as they are** | Chosen. It keeps nothing, so it is also a command, `fleet letters`, for an interrupted repair and for the damaged cell that a restore lists as `unknown`. |

The price is that it cannot tell why a cell has forgotten a letter. One from before a deletion or an earlier restore is listed too.

## A restore delivers them again

A restore of a damaged cell holds its mail, and already owed it the letters of the senders that its target knew. The others were lost. Now every range is asked for its cells that have moved mail since the target, and only those are read.

The first idea was to use the claims above. But a sender also records what it delivered to an earlier cell of that name, which was then deleted, and those letters would come to the new one.
So what is owed is the sender's path, less what it had delivered when the target ended. The usual rounds do the rest. The cell's `unknown` entry stays, for the letters that it had sent, and for senders that are damaged, deleted or on a node of 0.5.0.

A second reader (a model) tried this on real processes, with a corrupt pack for each of two cells and twelve senders. Each letter came once and in order.
`TestARestoreListsACellWhoseMailDamageHides` now asks for more than it did, and `TestEachSenderOfADamagedCellIsSettledWithOnce` has the leader's round.

## A repair delivers them again

We had thought that this takes a restore's saved plan and holds, since no letter may reach a cell between its overwriting and the settling. It takes neither if the settling comes first.

| option | why not |
| --- | --- |
| Settle afterwards, under a restore's hold | The plan names cells, must outlast a leader, and holds mail until someone runs the command again. |
| A mark in each repaired cell, which refuses mail until it is settled | A cell that has left no trace gets no mark. |
| Deliver the lost letters late | It breaks the order, and a cell knows only the last letter of each run. |
| **Queue them before the cell is overwritten** | Chosen. A damaged cell takes no mail, so they wait in front. The queues are all that is saved. |

The senders need not know what the cell's remaining state has had. They queue all that they have delivered since 5 s before its time, and the cell skips what it has. So the step is safe to repeat, and harmless if the pack is put back after all.
The time matters only for a cell that was deleted, and has forgotten its senders:

| the cell | gets letters again from |
| --- | --- |
| has a whole state, or a backup's | that state's time |
| is known to be deleted, or was purged | then |
| has left no trace, in a range whose last merge is sound | that merge, which would have had it |
| has nothing left otherwise | as far back as its senders' histories go. An earlier deletion is then among the writes that it has lost. |

**A wrong guess.** A damaged cell can take mail, if the letter needs none of its lost blocks. It would acknowledge the queued letters as repeats, and then lose them. So its node holds its mail, in memory, from before the senders are asked.
The repair carries that hold's token, and begins again if the range has moved. Each sender voids the receipts that are on their way before it is read.

**A second wrong guess** was that letters which wait in front also arrive first. A parcel that a sender read before the lost letters were back in its queue can still be on its way when the cell opens.
The cell takes it, and then skips the earlier letters of that run as repeats. Those of an earlier run come late. The queueing itself makes such parcels, since it puts the newest letters back first and each step wakes the carrier.
`TestARangeThatHasLostEverythingGetsAllItsLettersAgainButAPurgedCells` lost a letter that way in 18 of 600 runs on a busy machine, though the sender had found and queued both. With the rule below it lost none in 600.

| option | why not |
| --- | --- |
| The sender drops a parcel whose receipt is void | It may have left already. |
| Every node refuses a parcel that is older than its hold on the range | Each move of a rollout would delay the letters on their way by a second. |
| The leader waits after the queueing until every parcel's window has passed | It would cover every node, and keep damaged cells closed for 30 s more. Not built. |
| The repairing node refuses every parcel that was read before the repair began | Built first (22300fff). A parcel that outlasted both the repair and a move of the range, within its 30 s, still overtook (DATA64). |
| **After the queueing, the leader raises a count in the notice of restores, and waits until every node has it** | Chosen. A node already refuses every parcel from before a notice that differs, and a new node hears one before it gets cells. So it needs no wait and no code in the node. |

It costs the parcels on their way one more try. A repair now needs the record of restores, and says so if that cannot be read. A program of 0.5.0 ignores the count, so one that is rolled back to within those 30 s may still take such a parcel.
`TestAParcelFromBeforeARepairOvertakesNoneAtTheNextHolder` and `TestEveryNodeHearsOfLettersOnceTheyAreQueuedAgain` have it.

It reads every cell twice, since the letters that are left are still named afterwards. Those are the ones of a sender that is deleted, or whose history no longer has them.

### A sender that is damaged too

We looked for a proof that such a letter's only copies are in the damaged data. There is none. The sender's last whole state is of one of three kinds:

| that state | the letter |
| --- | --- |
| is from before the sending | is undone at both ends |
| has it waiting | leaves again by itself |
| has it as delivered | is in that state or in its past, which are sound. This was K1.10. |

| option | why not |
| --- | --- |
| Repair senders first | Two damaged ranges may write to each other. |
| A second round from the leader | The recipients' hold would have to last until then, or a newer letter goes first. |
| Queue them in the commit that overwrites the sender | Most are in its past, which a range without an index cannot read until its repair has ended. |
| **The sender's node queues them within the repair, and the sender sends nothing until then** | Chosen. Only the sender can break its own order, so its recipient may be open or closed. Each range's order carries the setbacks of all. |

A sender that gets a backup's state owes nothing, since its recipients go back no further than that backup.

**Two wrong guesses.** We first queued after the repair's last merge. That merge gives up the past behind a lost block, so no letter was found. Now only a range that has lost its index queues afterwards.
Then every test in virtual time passed, and on real processes the letter was still missing. The repair shed the sender's file as for a backup, which drops the letters of the last minute, and the tests had always waited for longer.
With that mended, a recipient whose pack was lost together with its sender's had its three letters once and in order, on real processes.

**What was left of K1.10.** Nothing saved the setbacks, so a command that was interrupted between a recipient's repair and the end of its sender's only named the letter. That has since been [fixed in part](bug-interrupted-repair-drops-letters.md).

A second reader (a model) compared `TestARepairDeliversLostLettersAgainAndNamesExtraOnes` with the test that it replaced. It has the same faults and commands, and asks for the letter itself where the old one asked for its name.
`TestTheLettersThatARepairHasCostAreNamed` still checks that a missing letter is named.

## What was planned and not done

**Refusing `cell delete` and `cell import --replace` on a damaged cell.** The manual of 0.5.0 tells operators to use them, and they now give nothing up: the old packs stay until they are put back, are repaired or have expired. So they still work.
The checks in `Content.doubt` stay too. They also guard a file that SQLite cannot open, which is no damage of the store, and which no record lists.

**Putting a pack back from a warm copy.** Only the holder's own disk is used. A warm copy helps if a node on its host takes the range.

**A damaged log under an app of 0.5.0** (SERVE70) cannot be given up, since fencers are the app's own nodes, and the deploy of a newer one waits for the lost ranges. The leader would have to build packs itself.

**Lost leases and nodes' records** are beyond repair. Nothing then says which packs are the range's, which epoch it has reached, or whom to fence.

## What no fix can do

**A letter in flight to a cell that is overwritten while damaged.** Take two runs. In one the letter had arrived, and its sender had not noted that. In the other it had not arrived. They differ only in the recipient's record of senders,
which is in the lost bytes, so whatever Sluice does it does in both. To deliver repeats the letter in the first run, and to drop it loses it in the second.
Sluice delivers. Every letter that was sent while the cell was damaged is of the second kind, while the first takes a window of milliseconds. And the first arrival's effect on the cell went with its state.

A second reader (a model) checked this against the plan, which was to list such a letter and drop it. It tried telling the two runs apart by the sender's count of attempts, but an attempt without an answer is in both.
A repaired cell has its own record again, so it takes the letter only if its state lacks it. That is once, and is what a restore does. Dropping would break "mail stays in its sender until the recipient has saved it" for every letter that waits.

**A garbled slot** may have a purged cell's bytes, and the only copy of acknowledged writes. To delete it breaks one promise, and to pass it breaks another. So purges wait until an operator chooses.

## Cost

Until it is put back or repaired, a range cannot merge. Its history does not expire, other cells' purges in it are refused by name, and so are large writes once it has about 33 packs. The rule replaced 240 lines. The record, the repair and its command take about 2,200, where the plan had guessed 800.

## Tests

`damage_test.go`, `putback_test.go` and `repair_test.go` in `engine/owner`, `node/repair` with its `again_test.go`, `TestOnlyDamageThatIsFirstMetInARolloutHoldsIt`, and on real processes `repair_test.go` and `midrepair_test.go` in `test/faults`.

A tester found that [an interrupted repair hid its range](bug-interrupted-repair-hides-its-range.md), and that [a repair undid a purge](bug-repair-undoes-a-purge.md).
A preview with a damaged log told its clients that its lease could not be trusted, as no lease of a lost preview is. The gateway now names the log first.
