# K4.10: A migration that ends its node is not reported as failed

**Found by** a reading of the code (a model). It is open.

**How it shows.** A migration ends its process, as by taking all its memory. The verdict names no cell, and the fleet takes a repair of that migration only with `--force`.
If two nodes of the same release die of it, the cell is suspended, and only then does the status name it.

**Cause.** Only the node that ran a migration reports it as failed. The black box that a dead node leaves has the hash of each running cell and its event, but not that a migration was running.

**What was weighed.** None of these was built.

- A suspended cell that lacks a migration could count as its failure. But the handler runs in the same transaction, and may be the one that kills. The fleet would then allow an edit of a sound migration.
- The black box could mark a running migration, for the next node to report. But after a crash at the canary, the cell's next node runs the old release, which does not have that migration. So the leader would have to read the mark.
  The box has no names, so that a purge need not find it, and the leader would have to ask the cell's holder for the name.

**Test.** `TestK4_10AMigrationThatEndsItsNodesIsNotReportedAsFailed`.
