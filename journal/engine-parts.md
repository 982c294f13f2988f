# The engine's parts

`owner.Engine` had 79 methods, and one lock for its table of ranges, its peers' directories and its retirement. Any method
could reach any state. It is now a front that checks orders and passes each call to one of a dozen types (be563bb).
`Start` makes them in order, and each is given only the earlier ones that it calls.

They stay in one package because they share `holding`, one range's state under one lock. A commit, a checkpoint and a
cutover must each see that state whole, and separate packages would have had to export it.

The seams follow what is likely to change. `checkpointer` alone decides when packs are written and the log is trimmed. `granter`
is the only code that gives a lease to another holder, and `receiver` the only code that starts serving one. Where a batch
is saved is known only to `nodelog`.

The cache's own linked list had no measurement behind it, and is now `container/list`. That is one more allocation when a block
is first read, and none on a hit.

## States, one governor and one queue

A range's state was spread over `closed` and `legacy`, each pacer lived with the job that first needed it, and there were five ways to take a range's turn. Now `rangeState` names five states, package `governor` has the
pacers, and a table of seven `leaseChange`s says which jobs wait, which preempt and which line up. A goroutine that runs each range's changes was the rival, on paper. A handoff keeps many ranges' turns at once and lends
some to checkpoints, so it would have had to park those goroutines, which is the same lock again.

No rule or number changed, and nor did any transcript. All of the simulation's mutants were run. One survived, `compare-and-swap`, and it does on the earlier source too: the test that was named for it no longer depends on it. Another is named now.
