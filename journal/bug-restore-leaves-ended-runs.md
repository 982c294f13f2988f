# FLOW1: No restore brought back a run that had ended

**Found by** two testers (models), one of runs and one of moves.

**How it showed.** A release failed sleeping runs, or an operator cancelled one. `cell restore` and `fleet restore` exited 0 with "nothing has changed its data since". The run's input and journal were gone.

**Cause.** A commit counted as a change only if the app's code ran in it. A run ends in a commit of Sluice's own, and so does an operator's command, so both passed for upkeep.

**Fix.** `end` is the one place that ends a run, and it marks the commit as a change of data. That covers a run that is done, since a bad release may return early, and one that reaches a limit. An operator's resume counts too.

A function could also return on its old node after a rollback had taken its cell. That ending would have had the rollback's number, so `--before-release` would have missed it.
A cell now takes an ending only from a leg on its own node. Otherwise it replays the run, which repeats no step.

**Cost.** A restore takes more cells, and those lose their later writes. A function that returns during a move is replayed once more.

**Tests.** `TestARestoreBringsBackARunHoweverItHasEnded` draws scripts, endings, moves and crashes. `TestOnlyTheCellsOwnReleaseEndsARun` has the late ending.
