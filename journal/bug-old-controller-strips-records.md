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

**Left.** A cluster without any fleet has nothing to shut an old controller out.

**Tests.** `TestAnEarlierControllerThatFindsNoLeaderChangesNoFleet` and `TestNoEarlierControllerLeadsAfterANewOne` run the released programs.
