# Accepting one path, and replaying a sample

## The problem

A tester (a model) who worked as a release engineer was held on 9 of 26 ordinary changes. The only answers were a whole route, or everything, and a change of settings asked the same question again.
A harmless rename printed the same row as a bug that wipes text, and there was no way from that row to a debugger.

## Accepting

`--accept-path "ROUTE=PATH"` is compared with the row's two columns joined, so an equals sign in either needs no escape.

What was accepted is kept as rows of route, path and kind, with the new status or type: a 404 that was meant does not cover a 500. The next release takes them over if it has the same program, and that has not reached every cell.

| option | verdict |
| --- | --- |
| Hand on the deploy's `--accept` flags. | `--accept all` would then cover whatever a later setting breaks. Not built. |
| Keep acceptances for as long as the program lives. | Once it is live it is its own standard, so a difference at that path is the setting's, and nobody has seen it. Not built. |
| Keep them with each release, so that they outlast a rollback. | Whoever rolls back has withdrawn their word. It is also up to 300 rows for each of 25 releases. Not built. |
| **One list in the fleet's record, emptied by another program or by the end of the rollout** | Chosen. |

What was `unfinished` is not handed on, since the next comparison may finish it.

## Replaying

`rollout diff --save` now also writes the trial as a sealed process takes it, and the three results. So letters, socket messages, timers and other cells' answers replay as requests do, and the old program is not needed.
The controller hides the fleet's secrets in those results.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where the app runs | In a sealed process, started by the supervisor's own code. | A development cluster with the cell imported: it has the network, so a user's request could reach the user's webhook, and only clients' requests could be sent. |
| What decides | The comparison's own rules, with the two old runs for noise. | The printed lines: each random id would differ. |
| A value that differs elsewhere | It is named, and decides nothing. | A difference: both old runs may have had the same second in a timestamp, or a secret that is now hidden. |
| A difference that one run cannot show, such as the way back or a leak | `unknown`, and exit 1. | `same`. |
| `--inspect` | No sandbox, since that refuses `bind` and `prctl`. Go's default transport and `fetch` still fail. | Opening the sandbox for debuggers: it also confines hostile previews. |

None of the rejected ways was built. **Tests:** `TestAHeldReleaseIsReplayedMendedAndAcceptedPathByPath`, `TestASavedSampleIsReplayedOnAGoApp`, `TestAReplayIsJudgedByTheOldReleasesSavedRuns` and `TestAnAcceptanceLastsWhileTheProgramIsTheSame`.

## One row stood for others

A second reader (a model) got an unaccepted difference out on real processes. A release answered 201 for 200 and blanked every row. The table had only `status`, and `--accept-path` for that let it reach every cell.
The comparison had always stopped at another status, or at a new call to the network. That was harmless while only whole routes could be accepted.

Now a difference hides only what follows from it. Two successes are compared in full, a redirect by its writes, and a refusal if it has any effect. A new call hides the rest only if the event then ends otherwise.
A row also named only its first sample's status, so a 404 that was meant stood for another sample's 500. It now names each.
To compare everything was rejected: each 404 on purpose would have a row for every key and write that it lacks.

A write that differs at all still gets no [sequence](rules-for-the-comparison.md#sequences), so a stale read can be behind an accepted path.

**Tests:** `TestAnotherStatusOrANewCallHidesNoOtherDifference` and `TestAStatusRowNamesEachNewEnding`.
