# A sound release waited for a person after a passing fault

CI found it, in one run of `TestEveryFaultOnMixedWork`. A host was cut off for 3 s, a second into a rollout. The fleet got well, but the release waited, with `Admit POST /write` unfinished.

## The causes

The run's logs show that the comparison gave up within 7 s, so its second try had most of its 25 s left. They do not have the holders' reports, and the failure did not come again on real processes.
Reading found five ways to that result. The first fits best, since that route is rare and the traffic had just begun.

| cause | fix |
| --- | --- |
| A round that had run out of samples counted goroutines, and then looked at its samples again. A route's first request that came in between was reported as one for which no time was left. | Routes are named so only when time has run out. |
| A trial that was cut off used up its route's turn in the set. So did a trial of `App.Admit` that said nothing. | Neither is charged. |
| A run differed by chance, and a fault or a purge cut off its repeats. A later round knew nothing of the doubt, so no number of tries could settle it. | A node keeps the samples that looked different, and an order has the counts that are in doubt. |
| The second try was the last unless it met a fault, however soon it had ended. | There are four, unless one has had all its time. The last two wait 5 and 10 s for a request, or for a cell to become readable. |
| A fault that the fleet's health does not show, such as a cut between two hosts, used up four tries in seconds. | Disturbed tries go on for a minute. |

Letting any sample of the route settle a doubt would have been shorter. But a real difference often shows in one sample of many, and the others would talk it away.

`internal/node/comparison/interrupted_test.go` has the first three, and the last three tests of `unfinished_test.go` have the controller's part. Each failed without its fix.

## The cost

A comparison that cannot finish says so up to 15 s and two tries later, or after a minute if its tries keep breaking. A node keeps up to 16 more samples for five minutes.
A doubt whose node has died still waits for a person.
