# A restore that the app can live with

An independent tester (a model) repaired 45 damaged documents. The suggested restore took 424 cells, and gave two revoked users their access back.

## `--where`

The command could have run `fleet query` and passed the names on. But a retry finds other cells once the first are mended, and so would be another restore under the same key.
The statement could also have been saved with the restore, but it may quote users' data. So the restore is identified by the statement's digest, and the cells that it finds are saved as IDs when it begins.
A restore that waits for a rollback would miss the cells harmed meanwhile, so that case is refused.

## `OnRestore`

| when it runs | |
| --- | --- |
| in the restore's own transaction | The cell that it asks may be yet to go back, and a bug in it would stop the restore. |
| from a timer | A restore holds timers but not requests, so a revoked user would get in first. |
| **from a timer, or before the app's first other use of the cell** | Chosen. It costs one look-up in each transaction, only in cells that have a wake time, of apps that have the callback. |

While it fails the cell is closed, as after a failed migration, because its first use is to take access away.

Questions wait for it too. Two restored cells whose callbacks ask each other would then deadlock, so a question from `OnRestore` does not wait.

## Repeats

Seven fields of `cellops.Question` told nodes how to guess whether a command was a repeat. Nodes now report one fact: the restores that a cell would go back over.
If one of those undid the same writes, or is forgotten, the command is refused until it says `--resume ID` or `--again`.

The first design refused every repeat that has no key. But scripts, and the fault suite after them, retry a finished restore and expect exit code 0. That changes nothing and needs no guess about cells, so it stays.
The rules for a repeated `--at 10m` stay too, in the controller.

I guessed that `FinishedUntil` could simply go. `TestRepeatsKeepToTheirRule` showed otherwise, at seeds 31 and 656: another restore can bring back writes which a finished run never saw, and the retry
then loses later ones. So after a complete run, a cell with any restore to go back over is contested too. With that, 40,000 stories pass. The model's operator now answers a refusal with `--resume`, and
the model checks that no refusal is groundless and that its advice is accepted.

Nodes of 0.3.0 do not report the fact. By themselves they leave a cell that is still as a run left it, so only `--again`, and going on after some other restore, are refused there.
