# A restore is a saved plan

## The problem

At fa2ef7c a restore was a time and a cursor. Each order made a range work out afresh which cells had been written since. Four faults followed,
and each is now a test that fails there (`test/e2e/restoreplans_test.go`):

- The printed undo was a restore to the time of the first, so it took every cell written since: `other has "good", want "good later"`.
- A repeat was a new restore, and took away what was written after the first.
- After two rollbacks in a row, `rollback` said three cells and the restore took one. The two worked out the last bad release separately.
- There was no list, so nothing could be named or narrowed.

A fifth was found by reading. Nodes learned of a restore's end from their next report, so an order could still run after `--cancel` had returned.

This entry is about the plan and its phases. Which cells are taken, and how mail is settled, have entries of their own. Only the design that was
built was run. The options below were weighed by reading, and have no numbers.

## Where the plan lives

| option | against |
| --- | --- |
| No plan: find the cells again in each order, from the origins of commits | The set moves under traffic, and mail cannot be held for cells that are not known yet. |
| Each holder saves its range's part under `data/` | A range can split between two attempts, and a late write of the parent's part contradicts its halves'. That needs a manifest. A preview's node could write its own plan. |
| In the fleet's record | A controller of protocol 3 rewrites that record without the fields that it does not know. An undo of one cell would come out as a restore of the fleet. |
| **The leader collects the plan, and saves it under `meta/restores/`** | It is in the leader's memory, hence the limit of 5 million cells. |

Orders carry their cells, so nodes read nothing. The plan costs one write for each 10,000 cells, and a restore one commit for each cell. A list is saved
under a random tag, which the record names in the swap that ends the phase. So a deposed leader's late write replaces nothing.

The plan has digests and no names, and a purge has nothing to rewrite. Nodes get names back from their own history. An undo does not read the plan at all:
each restore's commit carries its id, so the undo asks history for the state before that commit. That is also how a cancelled restore counts what it
really did, since orders that were cut short said nothing.

## Holds and late orders

Both need every node to know the restore's phase, also one that gains a range later.

| option | against |
| --- | --- |
| A mark in each held cell | Two more commits for each cell. |
| A mark in each lease | A swap for each range and phase, which races with handoffs. |
| Each order reads the record from the store first | The node can pause between the read and the commit. |
| **A notice with every report, which all nodes acknowledge at a change of phase** | A frozen node delays the restore until it is given up. |

The first guess was to keep refusing the restores that a node knows to be over. That fails open: a new node knows of none. A node now takes an order only
while its notice says that the restore is restoring. Its acknowledgement waits for the orders that it has cut short, and for their commits to be saved.

The hold fails closed in the same way. A node holds all of a range until the leader has told it which of its cells are in the plan. Only `--at` holds
before the plan is made, because a letter from a cell that goes back would add its recipient to the plan. Its end, `until`, is the second after that hold.
A new leader that has not yet read the record tells new nodes to hold everything, in a notice that is older than any other.

## One cell

`cell restore` was one call to a node. It is now the same job, because it needs an id, a hold and the settling of mail just as much. It
has no budget, and has room of its own on the node, where it would otherwise have queued behind cells that wait for the budget. It costs
five swaps of the record and three rounds to every node. Swaps take turns: in one run of `TestRestoresOnMixedWork`, the restores that had queued
up behind a lost leader ended 11 to 13 ms apart. Many cells should go through `--cells-from`.

## Restores take turns

At first a cell's restore ran beside the fleet's, and beside others. That lost letters, in 2 of 8 fleets with no fault at all. One restore took the recipient and queued
the letter again. The other, which had taken the sender, knew the recipient as unrestored, took the waiting letter for one that had been delivered, and withdrew it.

| option | against |
| --- | --- |
| Withdraw only on evidence, and keep one restore's settling apart from another's orders | Each would list letters against a fleet that is half restored, and the model covers no such timeline. |
| Overlap only for cells that have no mail | A second way to run a restore, and one more round under the hold. |
| **One at a time, from the hold to the end of settling** | An urgent cell waits for a fleet's restore, unless that is cancelled. |

The turn is taken in the swap that leaves `waiting`, so it outlasts leaders. Nodes refuse an order to settle mail unless their notice has that restore's hold.

## Giving way

Flat out, a restore of 100,000 of 3.1 million cells took 8.5 s, against a target of 30. Requests meanwhile had a p99.9 of 769 ms, against 99 ms before, on hosts with nine nodes
on eight cores. So all of a node's work for restores now rests for 10 ms after each 10 ms, while the node is busy by the test that `fleet migrate` uses. That job's own pace,
a twentieth of the time, would miss the target. A restore's own work can make a node busy, so it may take twice as long on an idle fleet too.

At full size this [gained nothing](halving-the-rollout.md#a-restore-is-noticed).

## Repeats

The first design refused a request that equalled a finished one. That is wrong for a cell that was restored, put back with `--at`, and restored again. So
a repeat is planned like any restore, and changes nothing because each cell's history shows that its writes are undone. The record adds only what history
cannot know:

- the first restore's `until`, or a cell that it spared and that was written since would be taken;
- what `--at 10m` meant. The same words mean the same time while those ten minutes reach back to the first restore. Any other reading takes a retry
  into the bad period, or past good writes. A retry after that cannot be told from a new wish. At first it was taken for one, and undid ten minutes of good
  writes. Now it is refused unless it has `--again`. Taking it for a repeat was the other choice, but a second incident's restore would then exit 0 and do nothing;
- when the restores ran that it repeats or undoes. A program of fa2ef7c drops the origins of what it packs, so a repeat took cells again and an undo missed them.
  If a step of that time has no origin, the node reads the cell's own record of its last restore after that step, and refuses if it is that one. It reads it after every
  such step. At first it read only the last, where a second restore had replaced the record. The time alone would
  refuse cells that an old program merely wrote in the same second. The origin is not rebuilt, since the old program may have folded the step with its neighbours.

A `--key` can tell them apart, so it lasts for as long as its restore is remembered. It is bound to what was asked. At first it was not, and an undo
under its restore's key was answered with that restore, and exit 0. `--again` at first changed only the record's part, so history still left every restored cell alone.

## Restores that left a cell out, or might never end

- A cell's record of a restore with a higher ID was taken to mean that the order was late. But a cell's restore goes ahead of a fleet's that waits for its
  rollback, and the fleet's then left that cell with the bad release's writes. Notices refuse late orders, so only an equal ID counts now.
- One cell's passing failure cancelled the other cells of its order, and a large cell began its copy again at each attempt. Each cell now runs to its own end.
- Whole files and erasures each made the other give up a range's turn, and both are tried again. They now wait in one queue.

## Upgrades

The endpoints have new paths, since an old controller would ignore `undo` or a list of cells and restore everything. The old paths answer with what to
upgrade. A restore that an old leader began has no plan, so the new leader ends it and says to run it again. Carrying it on would have kept the old code.
`TestRestoresDuringAnUpgrade` walks through each mix.

While an old controller leads, a restore stands still with its cells' timers and mail held. Two ways out were built.

| option | result |
| --- | --- |
| Nodes end their holds after a minute without a notice | It lost letters. With the recipient restored and the sender not yet, two new letters passed the two that were owed, which could then never be delivered. |
| **No restore begins while an old controller is listed** | Only an operator who starts an old controller in mid-restore can stall one, and that costs time alone. |

A controller that has crashed stays listed and counts, since its service manager may start it again. `sluice cluster forget` removes it.

The first option's test showed a second fault. The two lost letters were not listed, and a node that starts under an old leader holds nothing, so that could happen without it.
They are now `missing` (`TestLettersThatOthersHavePassedInARestoreAreListed`). An old controller cannot be made to tell new nodes of a hold.

One hold did outlive its reason. A new leader has nodes hold everything until it has read the record. If it died first and an old one followed, all timers and mail
stopped with no restore at all. An order for a report that has no notice now ends that hold.

## What went wrong

- A restore first skipped ranges that damage had left without a node, and then gave up on settling, which left the mail of all its other cells unsettled.
  It now waits. A test's stub then showed that a cancel could wait for ever on a node that keeps failing, hence `--cancel --force`.
- `TestRestoresOnMixedWork` expected a restore to before a release to undo an operator's deletions, and allowed it to take more cells than were written.
  It now expects those deletions to stay, and the exact count.
- A node holds every range that it has not been told of, and that includes the ranges of other nodes. A sender's node asked whether the recipient was held
  before it found out that the recipient was elsewhere. So all mail between nodes stopped for as long as any restore ran. Every test of the outcome passed,
  since the mail arrived afterwards. `TestOnlyThePlansCellsAreHeldAndOnEveryNodeUntilTheEnd`, which looks while the restore runs, found it.
