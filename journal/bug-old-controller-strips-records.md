# An old controller led again, and stripped the fleets' records (MIX3)

**Found by** an independent tester of the project's admitted limits (a model).

**How it showed.** The manual resets the cluster's clock by deleting `meta/leader`. If a controller of 0.3.0 then started first, it led. In 3 s it had rewritten every fleet's record without the feed, the domains and the format.
Ten of ten acknowledged entries were lost, and a later rollback gave cells to a program that could not read them.

**Cause.** The only guard was in the leader's record, and not in the records that it was to protect.

**Fix.** Each fleet's record now shuts older controllers out by itself. Every released controller steps down, before it writes, at a record whose `epoch` is above its own. So `epoch` is stored as the largest number, and the true one as `leaderEpoch`.
Old supervisors and gateways still read the record, since they ignore the epoch. A record of an earlier version opens as before.

An old controller can still take a missing seat. It steps down at once, and takes the seat again 3 s later, a little before a standby would. So a new controller that finds an old one's seat reads the fleets' records, and takes the seat at once if any shuts that one out.
The seat's own guard stays, so that an old standby does not delay a failover. It now also covers 0.4.0.

**Options.** A record that old programs cannot decode would have left the old leader in its seat, calling every fleet damaged, and would have hurt old supervisors. Another way to reset the clock would not have covered a corrupt seat.

**It came back before 0.6.0 was released.** To shut out 0.5.0 as well, `epoch` was stored as one below the largest number, which 0.5.0 takes for a true epoch. Such a controller did step down, and the test ended there.
But it campaigns again with the next epoch, so 3 s later it led with the largest one, for good. It rewrote the fleet's record and judged the live release bad, and the new standby never took over. In two more runs no controller led within 30 s.
The tester's script, pointed at 0.5.0, showed that in 5 of 14 runs, since its new controller also started after 3 s. Only the largest number has no next. So `leaderEpoch` is now stored as the largest too, and the true epoch as `lastLeader`.
Each version that shuts out the last needs one more field. The test now waits for three terms, and failed before the fix.

**Left.** A cluster without any fleet has nothing to shut an old controller out.

**Tests.** `TestAnEarlierControllerThatFindsNoLeaderChangesNoFleet` and `TestNoEarlierControllerLeadsAfterANewOne` run the released programs.
