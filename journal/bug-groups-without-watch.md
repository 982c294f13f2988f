# HELD8: Two groups' watches were skipped

**Found by** a tester (a model), on real processes.

**How it showed.** Of two holds that ended together, one group was the canary and the other had no watch. A group's stage that was added before the present one was passed in 0.1 s.

**Cause.** A catch-up stood at its canary as soon as any cell had moved. Watches of groups' stages were told apart by how many had been passed.

**Fix.** A catch-up's canary is all the cells that were left behind, and its watch begins again when more come. Those that come after the canary wait for the next catch-up. A watch has its group's name, and begins again if a cell joins the group.

**Cost.** Adding a cell to a group in its bake begins the bake again.

**Tests.** `TestEachGroupThatLeavesAHoldIsWatched` and `TestAGroupsStageThatIsAddedInMidRolloutHasItsOwnWatch`.
