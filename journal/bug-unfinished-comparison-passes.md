# A comparison that did not finish let the release go on

[An independent tester (a model)](audit-of-0.4.0.md) saw 8 of 12 releases that differed reach every cell on busy hosts. Sealed processes have a tenth of a node's claim on the processors.
The comparison ran out of time, and the controller looked only at the differences that it had found.

## The rule

A holder reports the routes that it still owes a trial, and the route of a difference that it is confirming. A route is unfinished if one holder owes it and none has tried it, or if its confirming was cut short.
That brings a second try, at a node's priority and with 25 s more for such routes. What is unfinished after that is a row in the table of differences, so `accept`, `--accept`, the alert and the dashboard work as they did.

| other option, not built | why not |
| --- | --- |
| Hold if no sample was compared. | This was the first guess. In each of the three misses below, 2 or 4 samples had been compared. A difference needs twelve runs to be certain. |
| Hold if any holder did not finish. | Among hundreds of holders one may always be late, though others have tried its routes. |
| Always run at a node's priority. | Every deploy would take a core from the users of up to four hosts. Slow routes would still be left out. |
| Hold after the first try. | A busy cluster would need a person for each deploy. |

## On real processes

A whole cluster of two hosts and two nodes shared two cores with loops that only spin, on a machine with a load of 100 to 170. The release is `test/e2e/testdata/till`, whose `GET /cart` differs.
Each entry has three dry runs at the default `rehearse`.

| loops | before | after |
| --- | --- | --- |
| 16 | found 3 times, on 4, 4 and 4 samples. Twice, one of the two routes was left out | found 3 times, on 60, 52 and 40 samples |
| 50 | **missed 3 times**, on 4, 2 and 4 samples | found 3 times, on 10, 10 and 8 samples |

All six later runs took a second try. A release that never gets through its start when sealed used to go on by the same fault. It was now held after 95 s, and went on once accepted. A fleet with no traffic took no second try.

The first version held a sound release when the tests ran on three busy cores. Its old release exits when sealed, which should only be reported. In both tries the holder said that it had stopped before the host had cleared up and reported the exit.
The second try now waits up to 15 s for that report.

## A holder that dies

At first, a holder that had gone owed nothing. An independent reviewer (a model) killed a fleet's only holder during the comparison. A counter that counted down then went live with nothing compared, and gave 25 wrong answers.

Now the nodes that inherit the cells join in, and the comparison waits for one if no holder is left. What a lost holder owed brings the second try.
To hold the release for those routes was weighed and not built: any crash would then need a person, for samples that a crash a second earlier loses too.

These ran once each on real processes, with five writes a second to one cell. The release hung as it started sealed, until the second try. No answer was wrong.

| fault | held after | on |
| --- | --- | --- |
| Both releases' nodes are killed in the first try. | 42 s | 11 samples that differ |
| They are killed in the second try. | 44 s | 16 |
| Both controllers are killed in the second try. | 50 s | 12 |

With a release that hung in both tries, the first two were held as `unfinished` after 95 s. A new leader starts over, so the third was still comparing at 130 s.

## What is left

- One sample finishes a route, so a starved first try that just gets through is thin.
- A route that only a lost holder had sampled is not compared, unless it is asked for again in time.
- A holder owes nothing if its host has refused its set three times. The result says so.
- A trial in which the old release runs out of time counts as tried, with the gap `the old release fails too`.
- If processes hang as they start, the second try begins only after 35 s.
