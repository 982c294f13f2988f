# One swap after the read lease

## Problem

A taker may not serve until the lost node's read lease has run out. In the simulation's trace, three requests then followed in a row: the swap that
marks the node's record Sealed, the upload of each range's tail, and the swap of each lease. With a whole zone lost, the last two also queued for the taker's share of the store.

## The record's swap

That swap did three things. It proved that nothing had been deleted while the log was read. It settled where the log ends, between fencers that may have seen different batches in a lane.
And it told later fencers that the wait was over. Only the last must follow the wait.

| option | why, or why not |
| --- | --- |
| Move only the uploads | Two swaps still follow. |
| Mark the record Sealed before the wait, and say in it how long to wait | A fencer of the earlier build would see Sealed, and not wait. |
| Read the record again before the wait, in place of the swap | Two fencers could then go by different ends. |
| **Swap the end into the record before the wait, and leave it Fencing** | Chosen. It is one more swap for each lost node, and none more for one whose exit is proved. |

None of the others was built. A fencer of the earlier build ignores the end, works it out for itself and waits, as it always did. If it finds a later end, the difference is
batches that were never acknowledged, and each lease is still swapped once. A fencer that finds another end in the sealed record reads the log again before it deletes anything.

Marks need no wait at all, since a giver closes its ranges before it saves their mark.

## The second round

If a giver and its heir were lost together, and the leader had not heard of the mark, the giver's recovery only moved the leases to the heir. The leader then found a lost holder,
started another node and recovered again. On real machines that ended 5.5 to 6.1 s after the cut.

The giver's taker cannot take those ranges itself: it runs the old release, and the mark raises their floor. To start it on the new release would move cells whenever the mark was not
saved after all. So the leader starts a node of each release on suspicion, and orders both recoveries at once. The heir's fencer already knew how to settle a lost giver's marks. One of the
two nodes finds nothing to take. Nodes needed no change.

## Each change's gain

These are simulated times, on a store of 20 ms.

| change | measure | before | after |
| --- | --- | --- | --- |
| uploads and the record's end before the wait | a lost zone, on a store with a queue: longest wait with no copies | 2.68 s | 2.26 s |
| | the same with warm copies | 2.62 s | 2.46 s |
| | a lost host whose ranges have no tails (`HowLongRequests`) | 2.16, 2.22 s | 2.14, 2.20 s |
| both recovered at once | all leases moved, after a mark that the leader missed (`RecoveredTogether`) | 2.25 s | 2.16 s |
| an heir's log is watched as early as a holder's | the same | 2.16 s | 2.04 s |

The 2.25 s already has marks settled early, and a spare of the new release happened to run on the right host. Without one, a node's start is added.

## Wrong guesses

- With warm copies the simulated zone was at first no quicker than without. The trace showed fencers waiting 0.4 s for relays on hosts that were not yet known to be silent. That was
  the simulation's kindness: its cut let through the answers to watches that a host was holding, so hosts fell silent up to 0.5 s late. With those lost too, the rows above are 2.32 s and 2.10 s.
- A repair that had been offered a spare on suspicion lost it when another recovery began on that host, and only then started a node. The rule that a host lends one spare
  at a time is meant to spread takers, so it no longer holds where the repair would go anyway.

## What is left

The floor is now the read lease, counted from the leader's first look at the log: up to 0.25 s until a question goes unanswered, 0.27 s until that look, and 1.6 s. A relay knows when it last
heard from a node, and could tell the fencer. That would save up to 0.4 s, and was not tried.
