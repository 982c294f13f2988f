# K5.18: A hot node was not relieved in a rollout that stood still

**Found by** a review of the manual's limits (a model), and shown in the simulation.

**How it showed.** With a rollout paused at its canary, a node of one core was asked for more than that for as long as the pause lasted, while its peers were idle.

**Cause.** The autoscaler gave no advice until a rollout had ended, since moves would blur the comparison of the releases. But a rollout that waits for an operator may never end.

**Fix.** While a rollout is paused, judged bad, or waits for a promotion or an acceptance, relief moves and splits ranges among the nodes of one release. So no release gains a cell.

**Tests.** `TestAHotNodeIsRelievedInAPausedRollout`, which showed the bug before. The simulation's `Loaded` now deploys too, and must [come to rest](coming-to-rest.md) at a manual stage and after it.

**Still open.** There is no relief while a rollout goes on by itself, as in a long watch, because the judge is then weighing those nodes' speed. Pausing the rollout gives it.
Nor is there any with `--replace-hosts`, where a cell might end on the host on which it began.
