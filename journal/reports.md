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

**Tests:** `TestAReportAcceptsOnlyWhatItShowed`, `TestADeployAcceptsWhatItsReportShowedAndNoMore` and `TestAGoAppsReportOutlastsARestart`.
