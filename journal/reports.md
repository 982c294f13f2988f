# Reports that a deploy accepts

## The problem

A tester (a model) who worked as a release engineer was held on 9 of 26 ordinary changes, each time at the deploy, when the review was over. A job could only name routes or paths by hand, or pass `--accept all`.

## What an id stands for

| option | verdict |
| --- | --- |
| A digest of the rows, which the deploy's own differences must match. Nothing is stored. | The deploy may find only some of the rows, and would then wait. Not built. |
| The rows themselves, or a hash of each, packed into the id. | A hash must be too long to collide, so 300 rows make an id of over 6 KB. Not built. |
| Reports in the fleet's record. | Every change of the fleet would carry them. Not built. |
| **A digest of the fleet's id and the rows, which are kept in a record of their own** | Chosen. The same rows give the same id, and no later report can give an id other rows. |

A report is not bound to a program, since a merge makes another. Its rows join the fleet's lasting acceptances, so they end with the rollout or at another program, and a release's record does not grow.
What is `unfinished` is in no report: nobody has seen what it would accept.

## Comparing a preview

The preview's node drives the usual comparison on the samples that it keeps in memory. It is a dry run of the preview whose release is the parent's program with the preview's settings, and the set has the two programs in swapped places.
So the rules and the rows are those of a deploy. None of the rejected ways below was built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose samples | The preview's own. | The parent's: hostile code could spell out a cookie by choosing which samples differ. |
| Where it runs | Sealed, on the preview's host, for one preview at a time. Its broker connects it only to its own live sealed processes. | On the job's runner: that would need the parent's program and the previews' secrets. |
| The network at the start | None, in twins too. The order has a path of its own, which a supervisor of 0.5.0 refuses. | A release's open start: it ends only when the holder says so, and that is the hostile code. An app that must call out to start is `unfinished`. |
| Which program is old | The parent's, by swapping the processes. | Turning the rows round: an added key is no difference, and a dropped one is. |
| Markdown | One block of code, with a fence longer than any in its text. | A table: each cell would need escapes that differ between renderers. |

Two things follow from the holder having the new program. It also keeps requests that it has failed, or a crash would be in no report. And it asks the parent's process whether a key is a word of the program, or a dropped key would show as `*` and accept nothing at the deploy.

The controller bounds what the node says before it plans with that. It then drops each row that is too long or has a character that does not print, and makes the id from the rest. So a preview can hide a difference, which the deploy then finds, but it cannot have one accepted unseen.
Previews' reports have a record of their own, so a preview token can push out only those.

**What failed.** The first version waited for ever on a sleeping preview, for which no dry run is planned. It also refused one that had only just woken.

**Left.** Samples do not outlast a sleep, and migrations that the preview's cells have had are not compared.

**Tests:** `TestAReportAcceptsOnlyWhatItShowed`, `TestADeployAcceptsWhatItsReportShowedAndNoMore`, `TestAGoPreviewIsComparedOnItsOwnRequestsAlone`, `TestATypeScriptPreviewsReportShowsADroppedKeyAndAFailure`, `TestAPreviewsTextStaysTextInMarkdown` and `TestAPreviewsSealedProcessesNeverHaveTheNetworkAndAreItsAlone`.
