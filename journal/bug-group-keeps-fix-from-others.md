# HELD4: A group kept a fix from other cells

**Found by** two testers (models), on real processes.

**How it showed.** The old release no longer started, and a group's node was lost, so its cells went to a peer. The fix then stood at 67% for a held group, and at 0% for one with a stage.

**Cause.** A rollout moved only whole nodes, and a mixed node could only be parted by starting the old release.

**Fix.** If that release does not run, the rollout takes some of the node's ranges: all but the held ones, or only the staged group's. Held ranges are left out of the rehearsal of cells.

**Cost.** None.

**Tests.** `TestAFixReachesTheCellsThatShareANodeWithAHeldGroup` and `TestAFixReachesAStagedGroupThatCannotGetItsOwnNode`.
