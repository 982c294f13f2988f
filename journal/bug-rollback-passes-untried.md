# A rollback passed a trial that never ran

**Found by** an independent tester who tried suspicions from a reading of the code (a model), at 870be305.

## How it showed

The target took 3 s to start, and failed on the newer schema. An automatic rollback took every cell back to it, and nothing said that no request had been tried.

## Cause

The whole trial had 2 s, including the start of its node. A part that ran out of time counted as one that cannot be tried, which holds nothing. An automatic rollback also dropped the list of such parts.

## Fix

The node gets `readyTimeout` to start, and each part 5 s besides. A part with no result refuses the rollback, unless the bad release's own node has stopped answering, since a fleet that is down must not be kept down.
An automatic rollback has an event for each part that it could not try.

The baseline for the minute on trial is now also saved if a repair, and no step, takes the old release's last cells. A new leader that finds none still ends that minute without a verdict.

## Cost

A rollback that needs a trial waits for its target to start. On a starved cluster it may need a second try, or `--force`.

## Tests

`TestARollbacksTrialPassesOnlyIfItHasRun`, in internal/sim.
