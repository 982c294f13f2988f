# One bad host opened the gate

**Found by** an independent tester of scaling and the gate (a model), at 870be305.

## How it showed

A new, empty host could not reach the store, so it could not fetch the program. The fleet was healthy. At the next deploy, a release that deletes rows
was not compared, and 96 of 120 cells lost rows. In another run, ten steps began while three nodes were restoring.

## Cause

There were two mistakes.

- Balancing tried the empty host every 5 s, and each refusal counted against the release. Only a start that succeeds clears that count, and a fleet at rest starts nothing else.
  So the serving release "could not start". [An earlier fix](misplaced-blame.md) had covered only refusals that came at once.
- A release that could not start, or had crashed twice in a minute, was broken as a whole. The gate, the comparison and the sampling of requests then passed over all its nodes, even those that served.

## Fix

Failed starts are the release's fault only if hosts do not explain them: no host is left to try, or the hosts that have the fleet's cells have failed too.
After three failures, a repair or a drain goes to a host that has not been tried, so that this is found out. That answers the earlier objection to such a rule, that every try might go to one host. The rule on refusals that come at once is gone.

The gate now excuses single nodes (`WrittenOff`): one that is dead and that its release cannot replace, or the young node of a crash loop. A release is no standard for the
comparison only if that holds for all its nodes. A verdict still excuses a whole release.

| option | verdict |
| --- | --- |
| Count each host once, or ask for most hosts. | Several new hosts can share one fault, and can outnumber the old ones. Not built. |
| Always try every host. | Built first. One node on eight hosts, whose program never became ready, was rescued after 136 simulated seconds. |
| **Stop sooner once the hosts with the fleet's cells have failed too.** | Chosen. |

## The first fix was not enough

Another tester (a model) cut all hosts off from the store for a minute, and killed a node. No host was left to try, so the release was blamed. When the cut ended, only the next release was tried,
and it got every cell although it was held for a difference. No count of failures can tell a release's fault from one that all hosts share.

The count now only says when to look. Cells move on a controlled trial: a node of the next release starts, and the old release then fails on the same host while that node stays well.
If the old release starts instead, it keeps its cells. Until then it also remains the standard for the comparison. `TestAFaultOfAllHostsTakesNoCellsPastAStage` shows it.

A third tester (a model) found that this trial could lock a fix out. On hosts with room for just the fleet, the fix's nodes took every place, so one of them now makes way (`TestARescueNeedsNoRoomToSpare`).
And with a `readyTimeout` of over a minute, the failed starts were forgotten before the trial had ended. They now last in proportion to the time that they took (`TestARescueOutlastsALongReadyTimeout`).
At first a failure on any host counted if the witness's was full. That took cells past a stage when hosts recovered one by one (`TestATrialCountsOnlyOnAHostThatHasRecovered`).

## Cost

A rescue takes one more start of the old release: 50 ms in the simulation if that exits, and `readyTimeout` if it never becomes ready.
A fix for a release that crashes now and then waits for that release's live nodes, and is compared with them.
If all the hosts that had a fleet's cells are lost and its release no longer starts, each other host is tried before the cells go to the next release.

## Tests

In internal/sim: `TestARunningNodeIsWaitedForWhateverHasFailedToStart`, `TestHostsThatRefuseStartsTakeNoCellsPastAStage`, `TestALoneNodeWhoseReleaseNoLongerStartsIsRescued`,
and the seeds of `Refusing`. The oracle now excuses nodes, not releases. In internal/controller/plan: `TestCrashesExcuseOnlyTheNodesThatCannotServe` and
`TestAReleaseThatCrashesIsAStandardWhileItsNodesServe`.

## Hosts on which nodes start, and then fail

A developer (a model) saw two more ways by reading. The simulation showed both, once a host could spoil its nodes.

- On one host every node exited at its start, or never reported. A sound release got `never ready`, since a successor starts beside its holder. That verdict now needs a second host if one has room, and waits for starts
  elsewhere until three hosts have failed. `TestOneHostOnWhichNoNodeGetsReadyBringsNoVerdict` shows it.
- On one host every node crashed. A crash gets seven tries there, but four sent the cells past a manual stage. They now try another host first, unless their release has a verdict or the next is a rollback.
  `TestAHostOnWhichNodesDieTakesNoCellsPastAStage` shows it. The guess had been about kills, and that case passed before: it changes hosts after three.

**Cost:** a release that never reports gets its verdict after two `readyTimeout`s if all its first nodes were on one host. A rescue takes one more crash.

Two bad hosts still gave `never ready` while a third had room. That one is now tried too, at the cost of a third `readyTimeout`. `TestTwoBadHostsBringNoVerdict` showed the bug before.
Trying every host would keep a release that never reports from its verdict for as many timeouts as there are hosts.

**What remains:** three bad hosts can still give the verdict, two can send cells past a stage, and the only host with room can do either. A crash that a host causes still counts against a release on trial.
