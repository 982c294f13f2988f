# An interrupted repair left its range closed, and said that all was well

**Found by** a tester of `fleet repair` (a model), who killed the nodes, the leader or the command on real processes as soon as the lease had its gap.

**How it showed.** With the nodes killed, the repair ended rightly. With the leader killed, the command exited 0. With either that or the command killed, a second run said "no damage is known" and the fleet was `Healthy`,
but the range answered 503 until it moved.

**Cause.** Damage is what a node has failed to read. The node that has salvaged a range skips the gap, so it never failed to read that, and the lost pack had left the lease. With no object to give up, the repair skipped its last swap.
The only test of an interruption moved the range before it went on, and the next holder does read the gap.

**Fix.** The swap that adds the gap also notes it as damage, with the time of the damage that it stands for, so that it pauses no rollout again.

**Tests.** `TestARepairThatWasInterruptedShowsAndEndsOnTheSameNode`, and on real processes `TestARepairThatIsInterruptedLosesNothingOfItsBackup`. Both failed without the fix.
