# N44: A drain waited out a watch if the old release could not start

**Found by** an independent tester of the earlier fixes (a model), as a suspicion. It was shown in the simulation.

**How it showed.** A host was drained during a canary's watch, while no new node of the old release would start. The drain lasted until the watch was over. With no rollout it did not end.

**Cause.** A drained node's peers took its cells only if no host would take a successor. With three hosts that soon happens, since a host is shunned for a few seconds after a failed start. With twenty there is always another to try.

**Fix.** They also take them once the release has failed to start three times in a row, and no successor is ready.

**Cost.** The fleet is a node short until its nodes start again. If no other node runs that release, the drain still waits: the cells are served where they are, and to move them would skip the new release's stops.

**Test:** transcript 122, which failed before.
