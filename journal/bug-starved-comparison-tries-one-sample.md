# On busy hosts, the comparison passed releases that it holds on quiet ones

[A run of the development set](cost-of-the-fixes-of-0.5.0.md) on a busy machine showed it. Five bad releases each passed in some runs, such as one whose second page is wrong, and one that answers null for an empty cart.

## The cause

Each of them differs in only one shape of request. The nodes had such samples, since they keep some of each status, set of parameters and size. But a starved first try ran two to seven samples of those routes, and one finished a route.
A second try, if there was one, skipped the finished routes once its plain time was over.

## The fix

A set now tries each shape that its holders had as their rounds began, and a new migration on up to 64 cells. A first try that leaves a shape out is followed by one at a node's priority, with 15 s more for shapes.
Reports and orders carry the shapes that have been tried, so a purge does not make a set begin again.

| other option | why not |
| --- | --- |
| A least number of samples for each route | A rare shape need not be among them, and a rare route never has so many. |
| Hold the release for a shape that the second try leaves too | An app with a slow route of many shapes would wait at every deploy. The result names the route instead, and this is part of GATE2. |
| Give shapes all of the extra time | Holders take turns, so one's slow shapes could keep another's route from its only trial. |

`sluice bench releases --steps corpus --set develop --cells 200 --parallel 3 --repeat 2` ran those five, at a load of 80 to 120 on 32 cores. `rehearse: 300ms` stood for worse starvation.
Before the fix, 4 of 10 passed. After it, none did. With the default time, none of 10 had passed at that load even before.

`internal/node/comparison/shapes_test.go` and `TestATryThatWasHurriedIsFollowedByOneWithMoreTime` failed without the fix.

## The cost

More deploys on busy hosts get a second try. In those runs, the releases that were held had been so after 3 to 10 s, and now are after 7 to 10 s.

## Two holes in the fix

An independent tester of the comparison (a model) found two ways in which a release that deletes rows still passed with no note.

- A round that was overdue cut a slow trial off. Its sample had been taken, so its shape was not among those left. It is now reported. `TestAShapeWhoseTrialIsCutOffIsReported` failed before.
- Only the last try said which shapes were left, and one that a fault broke names none. A holder's report now stands until it finishes another round, and a disturbed try is repeated for it. `TestAFaultInTheSecondTryDoesNotDropTheShapesThatWereLeft` failed before.

Both cost further tries.

## A trial that showed nothing

The same tester saw by reading that a shape was dropped if its trial was skipped, as when its cell could not be read. And a route that failed in all three sealed processes counted as tried, though the real event had been served (GATE2).

A holder now reports each shape whose trial showed nothing. Its route is unfinished until some holder has tried that shape. A failure shows nothing if the event was served on the very same state, and both releases fail.

| still holds nothing, and is listed as not compared | why |
| --- | --- |
| A sample that fails on a later state of its cell | An inherited insert often fails because its row is there. |
| One on which only the old release fails | That is what a repair looks like, as of a fault that came with the date. |
| A shape for which the old release asks too many questions, beside others that were tried | No try could show more, so each deploy would wait. |
| The shapes of a node that has gone | Its samples went with it, as they do before a trial. |

`TestAShapeThatFailsOnlyWhenSealedHasNotBeenTried` and `TestAShapeWhoseTrialShowedNothingHoldsItsRouteUntilItHasHadAnother` each fail with a mutant that undoes their fix.

**Cost.** An app with a route that needs what a node has in memory, and fails without it, waits at each deploy unless `--accept` names that route.
