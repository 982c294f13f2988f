# A backup's restore went on after `backup cancel`, over later writes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `backup restore --replace` was suspended, and given up with `backup cancel`, which exited 0. Users wrote. The command woke, and overwrote all 300 of their writes. Only then did it notice.

**Cause.** The cancel was built for a command that had died. Only the call that ends a load compared its key with the fleet's record.

**Fix.** The notice that tells nodes to hold timers and mail has the load's key, and a cell takes a file only if its node's notice has that key. The check is made in the cell's turn, and the cancel returns
once every node has heard of it. So a write that begins afterwards either waits behind the last overwrite, or is followed by none. The same stops a second copy of the command once the first has finished.

A node cannot tell a load that has ended from one that it has yet to hear of, so its refusal has the stream sent again, and the leader then gives the final answer.

**Options.** The leader's check alone misses a stream that is already open, and may stall for minutes. Having the cancel wait for open streams, as with a restore from history, would let a suspended command hold it up.

**Cost.** None measured. A node built with fa2ef7c has only the leader's check, but such a fleet takes no load in the first place.

**Tests.** `TestAStreamWritesNoCellOnceItsLoadHasEnded` in `internal/node/backup`, and `TestACancelledRestoreOverwritesNoLaterWrite` in `test/e2e`.
