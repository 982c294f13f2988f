# L17, B11: A wrongly reported exit and a firewall allowed stale reads

**Found by** an independent tester of the storage core (a model). A supervisor took a living node for one of an earlier boot, and a firewall reset new connections to it. 5 of 6 reads were stale.

**Cause.** A fencer skipped the read lease on two signs, and neither is proof. The supervisor had inferred the exit from a record on disk, and any network can refuse a connection.

**Fix.** A supervisor now says whether it witnessed the exit: whether the kernel told it, through the handle that it held on the running process. The leader passes on only such an exit, for previews too.
The port is still checked, against a machine that was cloned with its memory.

**Cost.** None for a node that is killed or crashes under a running supervisor. After a reboot, an exit while the supervisor was down, or a kill under a supervisor of fa2ef7c, a failover waits out the read lease: 1.6 s, or up to 3.1 s on a slow store.

**Tests.** `TestOnlyAnExitThatWasWatchedIsWitnessed`, `TestAnExitThatNobodyWitnessedDoesNotEndAReadLease`.

**A fault of that fix.** An independent tester (a model) found that no cell was suspended under supervisors of fa2ef7c, since the same word in the order has a successor look for the cell to blame.
An exit that is known to be the program's own doing now counts as witnessed: `TestACrashUnderASupervisorOfProtocol3CountsAsWitnessed`.
That at first took in an inferred exit whose log ends in a panic, and another tester got stale reads from a node that had recovered from one. A supervisor now marks each exit that it infers, and
the rule holds only for those of fa2ef7c: `TestAnInferredCrashDoesNotEndAReadLease`. A crash while the supervisor was down is so not held against a cell.

**Options.** Always waiting is simpler, but adds 1.6 s to every crash, where the kernel's word is as good as the clocks that the wait relies on.
