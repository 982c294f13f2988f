# Checks that can watch for a day

## The problem

A check was a URL that got a GET every second, and that judged by its status alone. A tester (a model) who played a company's release engineer found that it could not carry a bake:

- A metric needed a service of one's own in front of Prometheus, and that service could not say "I do not know". Its 503 condemned the release.
- A day at a stage meant 86,400 calls.
- The count of failures and the time watched were in the leader's memory. Each new leader began the day again, and forgot a check that had failed twice.

## The rule

A round passes, fails or is unknown. Only a failure counts towards a verdict. For a query, only a number out of bounds is a failure.

| question | chosen | rejected, and why |
| --- | --- | --- |
| A 5xx from a plain URL | A failure, but for 502, 503 and 504, which like 408 and 429 say that the monitor has not looked. | All unknown: a smoke test reports by 500, and would never stop a release. All failures, as first built: at the default interval, a monitor that restarts behind a proxy condemned a release in 2 s. |
| A 401 or 403, with `authorization` | Unknown. | A failure: an expired token would condemn every release. |
| No series, or `NaN` | Unknown. `or vector(0)` says otherwise. | A pass: a misspelt label matches nothing, and would pass every release. |
| A warning from Prometheus | Unknown, unless it begins with `PromQL `, as remarks on style do. | Ignore it: a sum over half of the shards looks healthy. |
| The watch while a check is unknown | It stands still. | It runs: a day with Prometheus down for 23 hours would count as a day. |
| Leaving a stop | Needs an answer of the last 2 s, so checks are asked again when the watch ends. | The last answer: with `interval: 1h` that is from before the release had any traffic. |
| What a leader saves | The watch every 10 s, and a check's counts only while it is in doubt. A sound check writes nothing. | The time at which the stop began: that would count time in which nobody watched. |
| The client | `net/http` and `prometheus/common/model`. | `client_golang/api`: by default it follows redirects, and one GET is all that is needed. |

The time of the last counted round is saved with the counts. Otherwise each new leader would ask at once, and three elections would turn one bad minute into a verdict.

Stopping the watch hid the cause at first: the status names the first closed gate, which was `watch_over`, with a time that never fell. `checks_pass` now comes before it.

## Where a secret may go

`authorization` has the controller send a secret to an address from a file that a deployer can apply. So only an admin may add a pair of secret and address.
The whole address counts, and not just the host, since a shared service tells its tenants apart by the path. A deployer may still change the query.
No redirect is followed, the host may have no placeholder, and a preview has no checks. A deployer's program can read the fleet's secrets anyway, so this guards against mistakes, as that role does.

## Older roles

A gateway or a supervisor of 0.5.0 reads the fleet's record, and takes `checks` for a list of strings. One check with a name made its decoder fail on the whole record.
Such checks are now stored beside the spec, under a key that 0.5.0 ignores. A refusal until every role is upgraded was not built: the leader cannot know of a gateway that is down.

## Evidence

In the simulation, a watch of 5 minutes with three changes of leader, 85 s apart, ends after 5 minutes or more and asks its check 5 to 15 times. With a new leader every 17 s, a check with `interval: 1m` still takes two minutes to its verdict.
No test runs a whole day: 14 simulated hours and a change of leader took 6 minutes of processor time, and left 9 h 58 min to watch, on clocks that may drift by 1.2%. `test/alerts` has a real Prometheus refuse a query, have no data, and then give the value that the verdict quotes.
