# A rollback that keeps its nodes leaves a cell suspended (DATA41)

**Found by** an independent tester of the operator's tools (a model), who saw it once.

**Cause.** A new release ends a suspension because its nodes are new. A rollback only renumbers the nodes that already run its program, and they keep their suspects.

**Still open.** No fix was tried. The cell was suspended for what it did to that very program. Letting it run at once would probably end a node that the rollback needs, and count against the rollback.
A suspension for crashes ends by itself within 8 minutes. One for handlers that still run can end only with them, or with the node.

**Test:** `TestDATA41ARollbackThatKeepsItsNodesEndsASuspension`.
