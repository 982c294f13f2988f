# A fork's backup became the original's newest

**Found by** a tester of the operator's tools (a model).

**How it showed.** The original's destination took the fork's backup, and a restore then gave the fork's data.

**Cause.** A fork kept each fleet's ID, by which backups, repairs and moves go.

**Fix.** Each fleet of a fork gets a `Fork`, and those go by both. A new ID would have meant copying all of the fleet's objects, whose prefix it is. A fence names the place that froze the cell, so a fork cannot decide the original's move. A fork that 0.6.0 made cannot be told from its original.

**Tests.** `TestAForksFleetsPassForNoOtherAndKnowThatTheyMayLackWrites`, `TestAForkDoesNotDecideTheOriginalsMove` and `TestAForkCannotUseTheOriginalsDestination`.
