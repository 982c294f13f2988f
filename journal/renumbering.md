# A rollback renumbers the nodes that it need not replace

## Problem

A rollback is a new number, and a number belonged to a process. So undoing a canary replaced every node, although all but one
already ran the target: in `03-bad-release.txt`, four steps for one bad node, and one more for each node of a larger fleet.

## Where the floor lives

Promise 3 needs the floor to be durable before any answer carries the new number.

| option | verdict |
| --- | --- |
| Leave the nodes on their old number, and call the two equal. | The canary's cells would go from 2 to 1 in `Sluice-Release`, or need a node for themselves for ever. |
| Swap every lease. | 11,500 swaps at 180 nodes, each in turn with checkpoints, and a number for each range until they end. Not built. |
| A slot in the log. | Trimming deletes it, so it would have to be written again like the ages. Not built. |
| One swap of the node's record. | Chosen (3f54e80). A fencer already freezes that record before anything else, and it is never deleted. |

A range's floor is now the higher of its lease's and its holder's record's. That covers splits, and ranges that arrive under
the old number, with no code. Trimming swapped a freshly built record, which would have erased the number, so every swap now
changes a copy, in turn.

## A handoff that overlaps the swap

Reading the number under the range's lock, as it closes, is enough for clients: no answer has a later one. But the store
could then show a lease leaving with a floor below its holder's record, and no audit could tell that from a real fault. So a
rise waits for the cutovers under way, and later ones wait for it. Requests take neither lock.

A number used to be fixed, so a grant could trust its order. Now an order can name one that the taker has yet to take. The
taker refuses that when it is told to expect ranges, which every handoff and recovery already does.

`App.Admit` answers outside a transaction. A stamp from before its proof of holding can be too low, and one from after it too
high, so the stamp must be the same on both sides.

## One number for a transaction

The audit (`TestLargeWrites`, seed 9106, one core) found an answer of release 19 whose commit was stamped 21, so `--before-release 21` lacked an
acknowledged write of release 19. The number was read once for the answer and again for the commit, which may be stalled for seconds in between.
The simulation could not see it: its model read the number twice too. It now expects of history the number that the answer carried.

| option | verdict |
| --- | --- |
| Stamp the answer after the commit. | The recorded answer is inside the commit, and would still differ. |
| Have a rise wait for transactions, or run them again. | A rollback would wait for the slowest handler, or the app would run twice, for two numbers of one program. |
| Read it once, in `Begin`. | Chosen. `Txn.Release` stamps the commit, small or large, and `Call.Stamp` every answer of the call. |

Promise 3 holds as before. The number is read under the range's lock, so it has reached the range's floor, and it is durable before it can be read.
A cell's transactions run in turn, so their numbers never fall. A request that begins after any answer of the new number gets that number.
Stamps of different cells in one log may now fall, and history compares them only within a cell or takes their maximum.
Evidence carries no number: it is counted for the node, and a renumbered node's is the baseline.

## What the controller knows

Hosts and leases keep the old number. A silent holder's record is read before its replacement is chosen, but only if the
history has a number that it could have taken. Without the wait, a node whose first release had left the history was replaced
by the newest, unwatched. The swap may still land after that read, so a failed recovery reads again, and by then the record is frozen.
The history needs no pin: the number that a node has taken stands for the same program, settings and secrets.

Renumbering moves no cell, but it waits for the gate, so that "the rollout pauses" stays true as written. That made a
deadlock: a lost node with no room for a replacement closed the gate, and its peers were below its floor. Falling back on
peers of the old number cured only half of that. Now a repair with no room renumbers the peers that it needs.

A renumbered node's evidence counts as the baseline. A trial begins afresh with each release, so all that such a node had
failed in its life would have counted against the rollback, with nothing to compare it with.

A repair that took a later number for the same program waited for a claimed step, as one that draws on the budget must. The step waited for the gate, and the gate
for the repair. One seed in 5,760 found that (Careless 5305); `75-repair-passes-a-claim.txt` keeps it.

## A number that cannot be read

A reading of the planner suggested a deadlock: a lost node whose release had left the history was given to the newest, which may wait for a claimed step, which waits for the repair.
With a sound record that cannot happen, since the history has every release from the last completed one on, and every holder has reached that. But a missing or corrupt
record read as "no later number", for good. `TestANodeWhoseRecordWasMissingIsNotReplacedByAnUntriedRelease` showed worse than a wait: once the record was put back,
half of the cells went to a paused release that nobody had tried. Such a node is now replaced on the last completed release (d60b207). If its record says more, the recovery is refused and reads again.

The mutant that counts a renumbered node's failures against the rollback had come to survive. Its test kept the rollback open with a slow successor, but the canary's cells now go back
to a node that stays, so the rollback ended before any verdict could. The safeguard is needed: a second test loses the canary's handoffs for 15 s, and fails without it.

## A number that was read too late

Holds brought `Progress.Kept`, which lists the holders below the last completed release, and a release of their own for those that are not held. A new leader
knows a renumbered node by its first number until the node reports or its record is read. If the leases were all read before that, the node was listed, and the
leader made a release that replaced every node of the fleet, in a fleet with no groups at all. Transcript 70 showed it in 3 of 6 runs under the race detector, which shuffles
two reads that end at the same instant. The list now stays as saved while such a holder is unheard. `TestADeadNodesOldNumberMakesNoRelease` delays the record, and fails every time without that.
