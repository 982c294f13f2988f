# One rule for holds

## The problem

In 0.6.0 each part of the planner remembered holds by itself. Steps asked whether a node had a held cell, rescues asked whether it was the group's own, and renumberings, claims and one branch for unheld ranges asked nothing.
Testers (models) found four ways to upgrade a held cell, two of which deleted rows. The simulation had passed, since its checker excused stranded ranges, renumberings, and holds that it thought were not binding yet.

## The rule

**While the record has a hold, no action gives a range of that group a later number.** `diagnose.Fleet.MayAdvance` says which ranges are free. Steps, rehearsals, recoveries and the dealing of unheld ranges take their ranges from it.
`Plan` then passes every handoff, recovery, acquisition and renumbering through the same function, so a part that forgets holds wastes time and harms nothing.

An order from before the hold cannot be called back. So `group hold` waits until the group's holders are at rest, their ranges are split, and the record says which releases they are on. If that does not come, it withdraws the hold.

## The options

| question | options | choice |
| --- | --- | --- |
| May a held range go to a node with other cells? | A review of the causes proposed never. Then a host that is lost while the others are full takes the group down, although a peer runs its release, and the closed gate stops every step. | It may, on the same release. The rule is then about numbers alone. |
| How does a fix pass such a mixed node, if its release no longer starts? | Rescue the whole node, which was the bug. Wait for a node of the old release, which was the other bug. | The rollout takes the node's other ranges, and leaves the node to the group. A rescue does the same with a lost node. A staged group gets the mirror image: only its ranges go. |
| What does `group hold` wait for? | The group's own node, as proposed. But a paused rollout gives none to cells that it already has, and a large group's copy can outlast any limit. | Rest and splits. The line above makes the rest safe. |
| May a held node take a rollback's number? | Yes, if every comparison follows numbers back to code. | No. Comparisons follow them back as well, since 0.6.0 has stored such numbers. |
| Who ends a hold at a rollback? | The leader's upkeep did, afterwards, past every guard and with no word in a dry run. | The rollback's plan does. It must be sound, undo the group's release, and take no cell of it forward. Under `secondPerson` it never does. |
| When does a purge take a name out of its group? | At its end, which was the bug. When it is ordered, as proposed: then a move there and back still ends a hold, and a purge empties a colleague's group past `Permit`. | Never. The record has only the hash, as events do. |

Of these, only the choices were built. The others were ruled out by the cases named.

**The costs.** After a rollback a held group is behind by number, so restores and moves wait for it as for any group that is behind. `group hold` takes seconds where it took milliseconds.

## The checker

The simulation's operator believes a status as the command does. From then until the record loses the hold, any later number for one of the group's ranges is a violation, in a lease or in a node's record.
The checker reads the record's fields, and no longer calls `NextGroupStage` or copies `SparedByRollback`. The scenario `Held` adds undone rollbacks, programs that stop starting, lost nodes, and holds that end together.

## Wrong guesses

- **A lost node that is the group's own was taken to be at rest.** Seed 223 of `Held` ended a hold, began a rescue, and held the group again. The recovery's order had failed, and took effect 13 s later. Such a node now keeps the hold waiting.
- **The history was taken to know which program came first.** In seed 123 it had forgotten where the held one began, so a rollback took a group forward just after its hold had ended. A lower number now counts as older too.
- **`Held` let programs start again at its end.** The checker knew that at once, and the controller only after its next try, so seed 1 blamed a right step. They now stay broken.
- **`Held` broke programs while it also cut hosts off.** In 4 of 250 seeds a node that was silent, and whose release did not start, was rescued from, as the manual says. The audit of exposure takes only a dead node for stranded. The scenario then stopped doing both in one run. A second reader put that back: in such a run alone, the audit also takes a fenced node of a program that does not start for stranded.
- **The audit of rehearsals went by the number in a lease.** In seed 122 a renumbered node had a verdict under its new number, so its repair was right. That audit now reads the number from the node's record, as those of exposure and groups do.

## Left as it is

- A group whose hold ends during another release's rollout joins that after its last stop. It is rehearsed, and judged in the minute afterwards, but has no watch of its own.
- If the only ranges without a holder are held ones whose release does not start, all steps wait. That needs a failed move through the store as well.
