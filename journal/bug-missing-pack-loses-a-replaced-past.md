# PAST1: Packs that were missing for seconds lost a deleted cell's past

**Found by** an independent tester of the storage core (a model). It was never released.

**How it showed.** A cell that was larger than its node's disk was deleted while its packs were missing for 12 s. With every object put back, `cell restore --at` said that its past was lost.

**Cause.** [The fix for cells that stayed damaged](bug-replaced-cell-stays-damaged.md) let a merge mark an unreadable past as lost, so that a mended range can be compacted. It took the first failed read as final, and the merge then dropped the packs.

**Fix.** The merge fails and is tried again, until an hour after the commit that replaced the cell. That time is in the commit's stamp, so a move does not begin it again.
It is 4 minutes if large writes or another cell's purge wait for the merge. The cell's own purge does not wait.
The failure is logged with the object's name. It is not reported as damage, which would stop the rollouts of a fleet whose cells are all whole.

**Options.** To wait for all of `history` would hold up the range's merges and the expiry of its other cells' pasts for days, which was the older bug.
To wait only for missing objects would leave out a corrupt one, which can be put back too.

**Still open.** An object that is put back later than that does not bring the past back. For that, a volume would have to name the packs, and sweeps, purges and reads of the past would have to follow it. That was not tried.

**Cost.** After a damaged cell is replaced, its range is not merged for up to an hour, and its history expires that much later. Large writes and purges in the range can wait for 4 minutes.

**Tests.** `TestAReplacedCellsPastIsBackOnceItsPackIs`, and the others in `putback_test.go`.
`TestDamageToWhatWasReplacedHarmsOnlyThePastBeforeThat` asked for the merge within 5 minutes, which is the loss. It now asks for it within 61.
A reviewer (a model) found that no test then held a real range to 5 minutes when writes wait. `TestARangeWhoseWritesWaitIsMergedWithinFiveMinutes` does.

**Later.** [One rule for damage](damage-and-repair.md) deleted the timer. The past now waits until the pack is back, is given up by a repair, or has expired.
