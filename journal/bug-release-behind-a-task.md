# A release with every cell did not count as having them

**Found by** an independent tester who checked a record of clients' requests (a model), at 870be305.

## How it showed

Release 2 had every cell, and a node of release 1 was finishing a task. Release 3 was made meanwhile. It had no baseline, so it passed though it was
300 times slower, or was blamed for a route that had always failed. A rollback went to release 1, and advised undoing the writes of release 2.

## Cause

One swap of the record said both that the release had every cell and that the old nodes were gone. Until then a later release superseded it,
and was compared with a release that had no node left to ask.

## Fix

The release is `Completed`, and its baseline saved, when its last range has moved and no verdict is near. Its minute on trial begins then. Only `Rollout.Ended` waits for exits.
In between, the rollout is in the phase `Ending`, in which the release is judged only as the incumbent.

A release can still be superseded with every cell: at a canary that is the whole fleet, or under a verdict. The next trial then takes over the baseline of the last.
That alone would have left the wrong rollback.

## Cost

One more swap of the fleet's record for each rollout.

## Tests

`TestAReleaseIsTheStandardWhileOldNodesHaveYetToExit` and `TestTheBaselineOutlastsAReleaseThatIsSupersededWithEveryCell`, in internal/sim.
