# A node that hands over all its ranges makes a will

## The problem

After [its mark](marks.md), a giver wrote a pack and swapped a lease for each range. At full size that was 8,409 packs and 8,446 swaps in [one rollout](where-the-time-goes.md). In the rollback, marks queued behind them,
and the slowest 1% of requests waited 0.9 s. At 1,000 nodes it is 128,000 writes, which S3 takes in 37 s. Wider steps only bunch them up.

## Options

The first four were only studied or prototyped.

| option | why not |
| --- | --- |
| Two processes share one log, a "seat" | No slot orders two writers. The old process's late tail object would replace its successor's, a late order to fence it would hit the successor, and epochs would no longer rise. It saves only a few writes more than a will. |
| Pack and swap later, slowly | It keeps all 128,000 writes, and a rollback waits for them. |
| One pack for all of a node's ranges | No one range could sweep or erase it, and the swaps stay. |
| [A lease that names the old log](marks.md#the-rival-a-lease-that-names-the-old-log) | The swaps stay, and the next move pays for the packs. |
| **The heir saves the tails in its own log, and the giver's record names the heir** | Chosen. |

## The protocol

Say A gives all its ranges to B.

1. As before, A closes the ranges and saves a mark. B serves.
2. B **carries** the inherited commits: one trim saves them as a tail object of its own log, under its epoch, in slot 0. That slot never has other commits. It now [borrows](borrowed-tails.md) those that are in A's tail objects.
3. Told so, A swaps its **will** into its record: B, and each range with the epoch that ends.
4. Told so, B may pack, split and hand on. A may retire.

To **resolve** a lease is to read its holder's record, apply a will that has its range and epoch, and repeat. `lease.Read`, `Find`, `Leaves` and `All` do that. Sweeps and warm copies need only packs, and read the stored lease.
B's next ordinary swap stores the lease as it resolves. B also rewrites one lease every 10 s that lags three wills, and at sixteen a giver uses packs.

Packs remain for partial moves, previews, failovers, a node's second will, tails of over 32 MiB, and an heir that has not carried within 2 s or cannot load a range.

| lost | what follows |
| --- | --- |
| A, before the mark | A failover. |
| A, before the will | Its fencer, or B, completes the mark with packs. |
| A, before it has told B | B reads the will after 2 s. |
| B, before it has carried | A grants with packs. Then B is recovered. |
| B, afterwards | A makes its will. B's log alone has the tail. |

## The invariants, and their mutants

A range is still its resolved lease's packs, plus one log. The simulation's tests find out each of these mutants.

| | invariant | safeguards |
| --- | --- | --- |
| 1 | The carried tail is saved before the will, and every trim keeps it until it is packed. A keeps its log until the will. | a will that follows the heir's carrying; carrying in a fresh tail object; a carried tail that outlasts a trim; a mark that outlasts a trim |
| 2 | A has no swap on its way at the mark, and makes a will or packs, never both. The lease's ETag no longer stops it. | a will or packs, never both |
| 3 | A will goes only into an open record, and stays for good. | a will only in an open record; a will that outlasts its log |
| 4 | A fencer heeds the will in the record that it froze. | heeding the will in the frozen record |
| 5 | A grant sets position 1, so carried commits never count twice. | a grant that skips the carried slot |
| 6 | B sheds only the commits that the position has passed. | shedding only what the position has passed |
| 7 | B swaps nothing else until it has heard of the will or a grant, and its own grant has ended. | an heir that waits for its lease to pack, split or hand on; an heir whose own swap ends before its wait |
| 8 | Resolving matches the epoch, raises the floor and resets the position. | the epoch in a will; the floor in a will; a will that resets the position |
| 9 | A log that is ahead of its lease is kept. | keeping a log that is ahead of its lease |

## The model, with lanes

An explicit-state model has one range, three nodes, both paths, checkpoints, late swaps, and pauses or deaths at any step. Its prototype took an append and a fence for one step each, and held in 55 million states.

With lanes, a write lands first and is heard of later. A mark may land before the write ahead of it. A record is frozen before the node is closed in its lanes, so batches and marks still land when trims and wills no longer can.

| bounds | states | verdict |
| --- | --- | --- |
| one move, a fencer that stalls, large commits | 425,844 | holds |
| two moves, fencers that do not stall, no large commit | 5,502,264 | holds |

Each of the 17 rules of wills, taken away, gives a counterexample in one of the two. So do two rules of lanes: a mark is saved only with all before it, and a fencer closes the lanes before it reads.
We expected one for a fencer that counts a mark beyond a gap, and there is none: the missing write was never acknowledged, and the heir never served.

Two moves with both lanes and a stalling fencer were not run. The model also omits relays' own trimming, several ranges, sweeps, erasure, renumbering, damage, old versions and progress. Failovers by will are neither modelled nor built.

## What the model could not show

- **A tail's name.** Tails are streamed by index, under a range, epoch and position. A will puts commits before B's own under the same name, so nothing is streamed while B waits for one.
- **A range that cannot be loaded** cannot pack, split or repair a tail. So B carries only what it has loaded.
- **A tail that never ages.** Carrying is a trim, and so starts the count to the next checkpoint afresh. Frequent rollouts of a quiet fleet would have kept a deleted row out of packs, and so from expiring. A test of history showed it. B now packs an overdue tail at once.
- **Purges.** A's abandoned uploads have the lease's next revision, which sweeps spare. So B's first erasure takes the lease past it.
- **A resolved lease can be stale.** Its reader may have read the lease before A's last swap, and the record after the will. So B takes from it only the news, and keeps the lease that came with the mark.
- **Sweeps.** Each new holder listed each range's packs and history after five minutes. A now passes its own time on, unless it leaves something to delete.
- **A dead node's record matters.** If the store loses it, the leases that lag its will are damaged, once their holder is lost too.

## Beside 0.5.0

The leader allows wills once every listed host and gateway, and every live node of the fleet, speaks protocol 7. Otherwise it has nodes rewrite all lagging leases, and holds steps for that while a node is older.

A record with a will has format 4, since older code would rewrite it without the will. For a fencer of 0.5.0, the leader freezes the lost node's record and rewrites its leases. The freeze must come first:
a giver takes any conflict for the end of its handoff, and would trim its tail away.

Such a fencer would also complete a mark with position 0, beside a carried tail. We considered a flag in the lease that says "slot 0 counts", but the same fencer would ignore that in B's log. So the batch of a mark that may lead to a will has format 4, and it refuses the log.
The leader then completes the mark itself, with packs, deletes the log and orders the recovery again (SERVE85).
We killed every node while a giver was between the carrying and its will, kept their program from starting, and rolled back to 0.5.0. Every cell came back.
Taking the carried commits out of the heir's log was the rival, but the mark's batch would still have had to be rewritten, in a lane that other nodes share.

## Store requests, by cause

In the simulation, for each node that is replaced, with lanes and a store of 20 ms: `go test ./internal/sim -v -run AsksLittle`.

| cause | PUT | DELETE | GET or LIST |
| --- | --- | --- | --- |
| a new node's record and first slot | 2 | | |
| naming its lanes | 1, or 2 if a relay must first open its lane | | 1, by the relay |
| connections for the mark | | | 12, if the step was foreseen |
| the mark's short cut | 1 to 4 | | |
| carrying | 2 | 1 | |
| the will | 1 | | |
| the heir's look for damage | | | 1 |
| closing the giver's log | 1 | 1 | 2 |
| **in all, as counted** | **8 to 9** | **2** | **13 to 15** |

The leader adds two PUTs for each step. A successor that waits reads its record every 2.5 s, like any node.

Real processes add two causes: each new node tries the store with three PUTs that must be rejected, and lists the keys of purged cells once. These are two runs of 20 nodes, on a shared machine:

```sh
sluice bench many-nodes --nodes 20 --hosts 4 --cells 3000 --rate 200 --settle 5s --warmup 10s --steps seed,rollout,rollback
```

| for each node | rollout | rollback |
| --- | --- | --- |
| requests above the steady rate | 34, 27 | 27, 27 |
| the nodes' PUTs that land; that are rejected; their DELETEs | 8.2; 3; 2 | 8.2; 3; 2 |
| packs and swaps of leases | 0 | 0 |

So the target of 30 requests is about met, and that of 10 writes only without the rejected PUTs and the leader's. We kept those three: they are all that notices a store which stops heeding conditions while the roles run on.
This has not been counted at full size.

| change | saves, for each node |
| --- | --- |
| wills | two PUTs for each range: 94 at full size. Warm copies have no new packs to fetch, and compactions none to merge. |
| the sweep's time is passed on | two LISTs for each range, five minutes later |
| both lanes are named in one swap | one PUT |
| a log's slots and tail objects go in one request | one DELETE |

Not built: a will and the closing of the log could share a swap, for one PUT, but the heir must be told between the two. [Later changes](borrowed-tails.md) removed the LISTs of closing, and most of the reads for connections.

## What a tester found

A model that had not written wills read the code against the invariants, and tried it on real processes, on a shared machine. It found no lost write and no second writer.

| tried | outcome |
| --- | --- |
| Recorded traffic, with rollouts in a row. Givers and heirs were killed or paused as a step or a carrying began, beside partitions, lost replies, wiped hosts, and dead relays and leaders. Every cell was then read from the store alone. | Three runs, of 100 to 150 s, with 115 wills. The records fit the promises. |
| The same after an upgrade from 0.5.0 under traffic, with deploys of both versions' programs in turn, two of them urgent | One run, with 15 wills. The record fits. |
| A purge of a cell that was only in a carried tail, beside rollouts; `--before-release` and `--at`; a backup; 19 rollouts in a row; a new gateway without a leader; shrinking to one node; deleting a fleet; `store move`; `cluster fork` | Every cell was right, and the purged bytes were nowhere. |
| All nodes die two wills deep, their release no longer starts, and the fleet is rolled back to 0.5.0 | That program's fencers recovered every cell. |

**The seeds never made a chain.** A node makes one will and then carries nothing, and reckless runs keep their nodes. In 40 s of those, a lease came to lag one will 47 times, and never two.
`Seeds/Successions` and `Seeds/Inherited` mostly hand over to new nodes. In the same time the first made 575 leases lag, by up to ten wills. 150 and 100 fresh seeds passed.

**A purge waited for ever.** A giver was killed after its will, during a rollback to 0.5.0. The leader asks a node of the newest release to delete such a log, and that one called the record damaged.
Preferring a newer sweeper would fail once none is left. So the leader now deletes a log that is refused for its format. It has no client for relays and seals the node's lanes, which is rare enough.

**SERVE85 is real, and was called damage.** To show it, give the store 200 ms, stop giver and heir once the heir's tail object appears, keep their program from starting, roll back to 0.5.0 and kill them.
The ranges stayed down, and the status said to put the log back. Deploying a program of 0.6.0 brought back every cell, and the status now says to do that. While the giver's own release starts, its replacement recovers it.
The leader has since learned to complete the mark.

**A will could outgrow its readers.** The roles read no record of over 1 MiB, and ranges never merge. By calculation, a fleet that shrank from 1,000 nodes to one could make such a will. A giver of over 16,384 ranges now uses packs.

**Changed tests.** `deployIntoPacks` and `withoutWills` keep each check and limit. In the fault suite they cover only the rollout of a set-up, so later ones make wills.

`TestWhatALostZoneCostsInMidRollout` now waits for its splits before it counts. It still tells warm copies from none: 88 reads of packs against 396, with a limit of 170.
