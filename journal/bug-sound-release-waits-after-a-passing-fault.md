# A sound release waited for a person after a passing fault

CI found it, in one run of `TestEveryFaultOnMixedWork`. A host was cut off for 3 s, a second into a rollout. The fleet got well, but the release waited, with `Admit POST /write` unfinished.

## The cause

On a busy machine, that one fault showed it in 3 of 7 runs, with the holders' reports printed. The first try had compared a request that `App.Admit` refused, so the second was told that the route was settled.
Meanwhile a gateway had sent such a request again, to the lost node's heir. A rejected retry has no status, and the heir kept it as a sample that had been served.
So it owed the route a trial of a served sample, and had been told to skip the route. Any route that had only refusals before a second try, and a success in it, did the same.

A rejected retry is now no sample, and a refusal settles no route.

## The wrong guess, and its kin

Before that, reading had found five other ways to the same words. The first of them was taken for CI's, since its test named the same route.

| cause | fix |
| --- | --- |
| A round that had run out of samples counted goroutines, and then looked at its samples again. A route's first request that came in between was reported as one for which no time was left. | Routes are named so only when time has run out. |
| A trial that was cut off used up its route's turn in the set. So did a trial of `App.Admit` that said nothing. | Neither is charged. |
| A run differed by chance, and a fault or a purge cut off its repeats. A later round knew nothing of the doubt, so no number of tries could settle it. | A node keeps the samples that looked different, and an order has the counts that are in doubt. |
| The second try was the last unless it met a fault, however soon it had ended. | There are four, unless one has had all its time. The last two wait 5 and 10 s for a request, or for a cell to become readable. |
| A fault that the fleet's health does not show, such as a cut between two hosts, used up four tries in seconds. | Disturbed tries go on for a minute. |

Letting any sample of the route settle a doubt would have been shorter. But a real difference often shows in one sample of many, and the others would talk it away.

`internal/node/comparison/interrupted_test.go` has the holder's part, and `unfinished_test.go` the controller's. Each failed without its fix.

## The cost

A comparison that cannot finish says so up to 15 s and two tries later, or after a minute if its tries keep breaking. A node keeps up to 16 more samples for five minutes.
A doubt whose node has died still waits for a person.

With the fixes, the same fault passed 12 of 12 runs.
