# A difference that had been found was forgotten

An independent tester of the gate's fixes (a model) killed a fleet's node while a release was held, and then changed a setting. The same program reached every cell, since no node had a sample of its route any more. Killing the node and the leader during a comparison did the same.

Findings were only in the leader's memory, and then in one rollout's record. The record now keeps the routes that have differed, from the moment that a holder is certain, and hands them to the next rollout if no step was taken. A comparison that has not tried them is unfinished.
Holding the same program outright was the other option, but a setting may be the fix. The cost is that a fix waits if its route's samples are lost and nobody calls it.

On a very busy machine, the tester's case got its release through in a later run, since no holder was certain yet. The record now also keeps a route that is only in doubt.
If the node and the leader die before any trial has been reported, the samples are lost unnoticed, which is part of GATE30. Saving every route that is owed would hold sound releases whenever a purge took a sample.

`TestARouteThatHasDifferedMustBeTriedByTheNextLeaderOrRelease` shows it.

## The route was kept, but not its sample

Another tester of the gate (a model) had a release blank a value that one cell has. The comparison found that, and other cells' requests then took the sample's place. After a change of leader, or of an unrelated secret,
those requests settled the route, and the release went out.

A node already kept each sample that had looked different, for five minutes and for the repeats of one comparison. It now keeps one that was not put down to chance for a week, and each later comparison tries it first.
Holding the program outright is still no option, since a setting may be the fix.

**Cost.** Up to 16 samples stay in a node's memory beside its budget, until a purge of their cells or that week's end. A sample that has left with its node or its cell is settled by any other of its route, which is part of GATE30.

`TestASampleThatDifferedIsTriedByTheNextComparisonThoughOthersHaveTakenItsPlace` fails without the fix.

## Two ways round that fix

A third tester (a model) let a held program out with a change of an unrelated secret, in two ways.

- The difference was in a migration. Samples that a round makes itself, of migrations and waiting timers, were not tried again, and among 300 cells the next round chose others. They are now kept like the rest.
  A migration meets its cell as that is by then, so that mending the cell's data lets it pass.
- A dry run of a fix came between. A trial with no difference cleared the sample, though the program that had differed was still the newest. A sample that has differed for certain is now never cleared.

**Cost.** After a difference, each comparison on that node begins with up to 16 more trials, for a week.

`TestAMigrationThatDifferedIsTriedOnThatCellAgainAsItIsNow` and the last case of the test above fail without the fix.

## A kept sample holds a sound release (GATE34)

A fourth tester (a model) mended the odd row, cancelled the timer or deleted the cell, and released the same program again. All six cases were held, and passed before this fix. A sample of a route or a timer keeps the state on which it differed.
To try it on the cell as that is now would forget a difference whenever the cell has moved on, which is the old bug. So the fix was kept. The script is `lost/kept_sample_holds_after_repair.py` in `test/known`.
