# A hold took paths back to their old cells, and its end ran repeats twice

**Found by** a tester (a model), who read the [one table of routes](one-table-of-routes.md) and tried its exception: a group that is held through a rollback keeps its paths.

**How it showed.** `group unhold` gave the group's paths their new cells at once. `group hold`, before the cells had caught up, took the paths back, and writes that had been answered were gone from their URL.
A file that added a cell to the held group did the same. And if a hold ended over ten minutes after the rollback, a repeat of a keyed write ran in the new cell too.

**Cause.** `Routing.Apart` follows the holds and the groups' members, but the check of a hold looked only at the newest release. Gateways timed a move by `FormerRelease`, which the end of a hold does not change.
The seeded test of the rule never left cells behind, so it had no `Apart`.

**Fix.** No further cell can be held while any cells are left on a release whose routes lead paths to other cells. `Routing.HasSameMoves` counts `Apart`, so a hold's end brings the wait and the look for keys.
Keeping the paths with the old cells until those catch up was the other option. Their move would then depend on a rollout's steps, which is the hint that the one table had removed.

**Cost.** No other group can be held meanwhile. At the end of such a hold, all paths that have a former cell wait for 3 s, and not only the group's.

**Tests.** `TestNoHoldTakesAPathBack` and `TestAPathThatMovesAtTheEndOfAHoldWaitsAndNamesItsFormerCell`.
