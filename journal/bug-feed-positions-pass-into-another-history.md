# A consumer skipped new entries after a loss, a fork or a move

**Found by** a tester of the operator's tools (a model).

**How it showed.** A consumer that follows the manual kept 0 of 8 new entries after an accepted loss, and 0 of 20 beside a fork, or after a move between fleets that share it.

**Cause.** A position means something only in one history, and was used again in another.

**Fix.** The command counts a loss in each fleet's record, and the next leader dates it. A cell whose epoch is lower begins a new one at its next Emit, with a gap. We first meant to date it by the command's clock, but one that is behind misses cells, and one that is ahead keeps deleted cells for as long. A cell that never emits again sends no gap, and a program of 0.6.0 sends none.

A fork loses `feed.url` and `notify`. Fleets with one `feed.url` cannot move cells. We tried on paper to order the two fleets' epochs instead. That loses the entries which still wait at the old place, and a move that is called off has already sent `import` and `delete` from the new one. Two spellings of one consumer are not detected.

**Tests.** `TestAfterAnAcceptedLossACellsNextEntryBeginsAnEpochWithAGap`, `TestAForksFleetsPassForNoOtherAndKnowThatTheyMayLackWrites` and `TestFleetsThatShareAConsumerMoveNoCell`.
