# SERVE8: A timer that was refused blocked all of its cell's background work

**Found by** an independent tester of work across cells (a model). A reviewer (a model) suspected the same of the storage quota.

**How it showed.** A timer asked a cell that answered nothing. For as long as that lasted, the asker's other timers did not fire, its task's result waited, and after a move so did its feed.

**Cause.** Only the app's own failure postponed a timer. After a refusal the loop slept for a second, and the timer stayed the earliest. Sluice's own timers were behind it.

**Fix.** `kernel.IsLasting` tells by its type a refusal whose cause is in the cell or its work: an unanswered question, a failed `OnRestore`, a suspension, the quota, or damage.
Such a timer is postponed in the same turn, by a transaction in which the app does not run. So it is no evidence on the release, and may use the room that the quota keeps for Sluice's records.
A timer that meets a busy node or a slow store stays as it is, since postponing is a write.

**Cost.** The waits double up to 30 s, so the timer can run that long after the cause has ended, where it ran within 1 s. Each wait is one commit. The status names the quota for 40 s after its last refusal, not 10 s.

**Tests.** `TestATimerThatIsRefusedHoldsUpNoOther` and `TestATimerThatTheQuotaRefusesHoldsUpNoOther`. Both fail without the fix.

## Refusals counted as failures

An independent tester of that fix (a model) had a timer refused for 70 s. Its first failure then made it wait for 2m8s, not 1 s. Both kinds of wait added to the same count.

**Fix.** A timer that has never failed counts its refusals below zero, which 0.4.0 also takes for no failure. One that has failed keeps its count.

**Cost.** A timer that has failed before waits the whole 30 s after a refusal.

**Test.** `TestARefusalIsNoFailureOfATimer`, which fails without the fix.
