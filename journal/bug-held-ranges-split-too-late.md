# A held group's ranges were split too late

**Found by** a tester (a model), in [the one rule for holds](one-rule-for-holds.md), before any release had that.

**How it showed.** A group was held while a rollout had some of its cells. That release then stopped starting, and a rollback exited 0 with 8 of 400 other cells down.
And a hold that was given at 12% of a rollout came into force at 94%. `group hold` waits for only two minutes.

**Cause.** A hold keeps whole ranges. Those on the new release were not split until the rollout had ended. The others were split only when no step was ready, which in a quick rollout is at its end.

**Fix.** A hold is in force only once all its ranges are split, on whichever release. A rollout takes no step while a well node has such a split to make. A sound rollback does not wait.

**Cost.** A hold stops a rollout for about two seconds.

**Tests.** `TestARollbackReachesTheCellsThatSharedARangeWithAHeldOne` and `TestAHoldDoesNotWaitForARolloutToRunOutOfSteps`.
