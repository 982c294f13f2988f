# `sluice dev` asked production's monitors after `sluice apply`

**Found by** a tester (a model).

**How it showed.** After `sluice apply`, an `env set` had the developer's cluster call the fleet file's smoke test.

**Cause.** Only the deploy of `sluice dev` dropped `rollout.checks`. The leader dropped just `notify` and the feed's consumer.

**Fix.** The leader drops the checks too. That cost nothing.

**Test.** `TestADevelopersClusterTakesNoReceiverOfProductionFromAFile`.
