# R18: A drain waited out a canary's or a stage's watch

**Found by** an independent tester of the controller (a model).

**How it showed.** A host with a node of the old release was drained during a watch of five minutes. The drain timed out. A host that was being reclaimed would have gone with its cells on it.

**Cause.** So that each cell moves once, a drained node's cells were kept for the new release unless the rollout was halted or gateways could not reach a node. Every other wait of the release held the drain.

**Fix.** While any gate holds the release's steps, a drained node gets a successor of its own release.

**Cost.** Those cells move twice.

**Test:** transcript 105.
