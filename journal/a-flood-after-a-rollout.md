# A flood that follows a rollout

The verdict [`refusals`](refusals.md) asks whether the old release would have served an overloaded node's requests, at what a request had cost it. An independent tester (a model)
[had a sound release condemned](check-of-sick-and-heavy-fleets.md): five times the traffic began as the rollout ended, and the added requests were costlier. The old release had never seen them.

The same happened on two real nodes, with 100 cheap requests a second and then 300 of 12 ms. With the change there was no verdict, and the fleet was `Degraded`. Each was run once.

## Options

Nothing can tell a release from requests that become costlier at the same rate, once the old release is gone. A flood also brings *more* requests.

Clearing a release that has once been seen to be cheap was not built. It would pass one whose cost grows, as when each request leaves a goroutine spinning.

Excusing every overload at a higher rate is not enough either, since clients retry a 503. Three ways to tell retries from a flood were simulated. There were 1,000 floods of 1 to 30 times the
traffic at 1.5 to 100 times the cost, a quarter of them with a new leader. There were also 200 releases that need 3 to 10 times their processor, with a third of the refusals retried.

| a flood is | sound releases stopped | bad ones missed |
| --- | --- | --- |
| more requests served than usual, or more offered before any overload | 41 | 7 |
| a slice with more served and refused than earlier refusals can explain | 22 | 0 |
| **the same, with nodes counting requests as they arrive** | 0 | 0 |

The first two could not see a queue grow, so by the time that a flood showed, there were refusals enough to explain it. The 200 bad releases of the earlier test are all still stopped, and
the earlier test of other troubles still stops 1 of 1,000.

Three details came from thought, after those runs, and changed none of their results. The usual rate fades over 3 s, so that traffic which the old release has served for a while is usual. A release that has
looked costly for 2 s gets no excuse from a later flood. A doubt from before a flood wears off, so that a burst does not let a step through.

## What is left

- A flood of less than a quarter of the usual traffic, or in a fleet of under about seven requests a second, is not noticed. It can still be blamed on the release.
- A costly release passes this verdict if traffic jumps by a quarter within a second, before the release has looked costly, and stays there. Its latency is still judged.
