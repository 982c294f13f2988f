# `sluice dev` sent its feed to production's consumer

**Found by** a tester (a model) of clients.

**How it showed.** `sluice apply -f fleet.yaml` in the app's folder reached the developer's cluster. Its next entry went to the file's `feed.url`.

**Cause.** Only `dev` itself took the URL and `notify` out of the file. The cluster did not know that it was a developer's.

**Fix.** `dev` says so in its roles' environment, and the leader confines every file that it applies. A refusal was the other choice, but the same file must work for both clusters.

**Cost.** None.

**Tests.** `TestADevelopersClusterTakesNoReceiverOfProductionFromAFile`.
