# HELD2: A rescue, or a step that was already claimed, upgraded a held cell

**Found by** two testers (models), on real processes.

**How it showed.** When a release no longer started, a lost node was rescued with its held cell, which lost rows to a migration. And a hold that was given just after a claim succeeded, but the step moved the group.

**Cause.** A rescue spared only a node that was the group's own. A claim was carried out without a look at holds, and the command returned once the record was saved.

**Fix.** Every action passes [one predicate](one-rule-for-holds.md). A rescue leaves held ranges on the lost node. `group hold` returns once nothing is under way, or withdraws the hold.

**Cost.** The command takes seconds, and fails while the nodes of a new group are lost.

**Tests.** `TestAFixReachesTheCellsThatShareANodeWithAHeldGroup`, `TestAHoldIsKeptAtWhateverMomentOfARolloutItIsGiven`, `TestAHoldIsNotInForceWhileTheGroupsNodesAreLost`, and the scenario `Held`.
