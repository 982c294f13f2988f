# A new leader took a step on the report of a node that had been replaced

**Found by** the simulation, at seed 771000572 of `Controlled`, in a run of fresh seeds. It has not been seen on real processes.

**How it showed.** A paused node's ranges went to another, which died, and then the leader died too. The node woke just as the next leader surveyed the fleet. That began a step while the ranges had no live holder. No answer was wrong.

**Cause.** The node reported the ranges that it had before its pause, and nobody else claimed them. Its report also looked well: the overdue heartbeat was timed from the waking, so the log showed no lag.

**Fix.** A node whose read lease has lapsed says so, and `fresh_evidence` waits until it has saved again. Nobody takes ranges before that lease has run out, so a replaced node always says so. Nodes of fa2ef7c do not.

Counting the pause as lag was the other option. But lag also gives up empty nodes, shows as an outage, and widens a rollback's steps. Reading every lease at each change of leader would cost a large fleet thousands of reads.

Asking such a node for its next report at once was tried, and dropped: it polls nodes hard just as the store fails.

**Cost.** After a stall of over half a second, steps may wait for one more append and poll.

**Tests:** `TestANodeWithoutAReadLeaseSaysThatItMayBeFenced`, `TestNoStepIsTakenOnTheWordOfANodeThatMayBeFenced`, and that seed.
