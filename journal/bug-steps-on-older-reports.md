# P142: Steps began before every node had reported

**Found by** a review of the unreleased changes against the promises of fa2ef7c, and by the simulation's `Rolling` seeds.

## How it showed

[Rolling evidence](rolling-evidence.md) let a step begin on reports that were up to 250 ms and a twentieth of the fleet's moves old. With 180 nodes, five to nine steps
followed a node's silent failure. The manual had been changed to allow that. But the promise is that no step begins unless the last has ended, and every node has reported since.

## Cause and fix

It was a trade of a promise for speed, so all of it is gone, with no option:

- package `rolling`, the second set of facts in the planner, the steady polls, and the plans that gave way to a step;
- the reports that the two nodes of a move held back and gave with its answer. The heir's was made before the step had ended, and was then dated after it. By itself it gained nothing.
  `ReportOrder.After`, `Report.AfterMove` and the second connection for them went too. None had been released.

The hint that tells a node its successor, and steps that begin ahead of their claims, stay. Both take the same evidence as any other step.

The simulation's audit (`sim/freshness.go`) now has one rule, and applies it to every order of every step, where it looked only at a rollout's first order.
It also objects if an earlier order is under way, or if the target has been given up.

The rest of that change was read for other promises of the gate that it had weakened for speed, and has none. It has two exceptions that are not for speed: a rollback out of a
[flood](leaving-a-flood.md) does not wait for `logs_keeping_up`, and [stranded cells](stops-and-stranded-cells.md) pass stops. Both keep a broken release from holding up its replacement.

## The two seeds

| seed | what happened | fix |
| --- | --- | --- |
| 1325500504 | A node was given up while its host was silent, and forgotten. When the host returned the node passed for a new spare, and was given cells while it was being fenced. | The leader keeps the name of a node that it forgets before seeing it exit. |
| 1524700804 | 15 nodes of a sound rollback ran out of time together, 2 s after another had started well. That made the release "broken", so the gate asked nothing of its nodes. | A failed start counts only if no node of its release has become ready since it *began*. |

The first guess for the second seed was the audit's account of leases that lag their marks. A trace of every change of holder ruled that out.
Without rolling evidence both seeds take other paths, so each cause has a test with no seed.

Two other tests had passed by luck, and failed once the timing changed. Both were mended in the planner:

- `TestALostZoneIsTakenOverWithoutReadingAPack` had stopped an earlier try at the first fix. With the returning nodes no longer counted, a spare was started sooner to spread
  the fleet, and a repair took that in place of a node at the warm copy. A repair now passes over a planned successor that has copied nothing.
- `TestWideStepsSpreadTheirWorkOverTheHosts` failed on three of six seeds before and after. Hosts took turns among all nodes, but not among those that were ready.

## Cost

Each step waits for the slowest node's report again. In simulated time, 180 nodes took 8.5 s by this rule and 5.0 s by the other, or 23.0 and 6.6 s with one host 80 ms away.

## Tests

`TestNoStepFollowsASilentFailure`, `TestEveryStepWaitsForTheFarthestHost`, `TestALargeRolloutStopsAtASilentNodeAndGoesOn`, `TestANodeThatWasGivenUpIsNoSpareWhenItsHostReturns`
and `TestStartsThatFailBesideOneThatSucceedsSayNothingOfTheRelease`. The tests and mutants of the weaker rule went with it.
