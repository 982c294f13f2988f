# K4.15: One garbled object of a log holds up every purge

**Found by** a reading of the manual (a model).

**How it shows.** A node cannot be recovered, and an object of its log cannot be decoded. Each purge of the fleet erases what it can, and then waits, naming the object.

**Cause.** The object may have the bytes of any cell that the node has ever held, and may be the only copy of acknowledged writes.
A purge can delete it, and lose those writes for good. It can pass it, and report as erased what may be there. Or it can wait. Only the last breaks no promise.

**What could narrow it.** A list of all the ranges that a node has ever held would let the purges of other ranges pass. That takes a write before each handoff, and logs of 0.4.0 have none. It was not built.

**Test.** `TestK4_15OneGarbledObjectLeavesALogsCellsUnknown` shows the cause, and `TestAPurgeWaitsForANodeThatCannotBeRecoveredIfThatMayHaveItsCell` the wait.

**Later.** [One rule for damage](damage-and-repair.md) lets an operator make the choice, with `fleet repair`.
