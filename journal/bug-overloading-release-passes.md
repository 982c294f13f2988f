# R10: A release that needed more processor than the fleet had passed

**Found by** an independent tester (a model).

**How it showed.** The deploy exited 0. Nearly half of the requests then got 503, and the fleet was `Healthy`.

**Cause.** A refused request runs no handler, so it was no evidence.

**Fix.** Refusals count for health, and earn a verdict if the old release would have coped. The options are in [refusals.md](refusals.md).

**Test.** `TestAReleaseThatNeedsMoreProcessorThanTheFleetHasIsJudgedBad` in `test/e2e`.
