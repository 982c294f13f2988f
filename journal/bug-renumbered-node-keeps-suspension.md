# A rollback that keeps its nodes leaves a cell suspended (DATA41)

**Found by** an independent tester of the operator's tools (a model), who saw it once.

**Cause.** A new release ends a suspension because its nodes are new. A rollback only renumbers the nodes that already run its program, and they keep their suspects.

**Still open.** The cell was suspended for what it did to that very program.

**A fix that was left out.** I had a renumbered node end its suspensions, and keep the strikes. The test below then passed. On real processes, a client went on sending the fatal request during a rollback.
With the fix it ended a node that the rollback had kept, and the cell was refused again. Without the fix no node ended in those 8 s. Each was run once. So the fix cost other cells their node, and cured nothing.

A suspension for crashes ends by itself within 8 minutes. One for handlers that still run can end only with them, or with the node.

**Test:** `TestDATA41ARollbackThatKeepsItsNodesEndsASuspension`.
