# DATA50: One slow clock set the cluster's back, after a time without a leader

**Found by** an independent tester of the core (a model), who shifted the clocks of single processes.

**How it showed.** The store's clock fell 90 s behind, and both controllers were away for 40 s. The cluster's clock was then 41 s behind, and `cell restore --at 10s` undid 51 s of writes.

**Cause.** The leader goes by the middle of three clocks. After a restart the third is only the time in the old leader's record. That lay between the slow clock and the right one, so it was kept, and nothing was disputed.

**A first fix.** A clock that comes from a record is *unconfirmed*, until the store's and the leader's agree, or most hosts, and at least two, agree with one of them. It then moves forward to that one. A standby takes the state over with the time.

| option | why not |
| --- | --- |
| Let the hosts always outvote the cluster's clock. | A clock that has been counted on is a good witness, and several hosts may be one machine. |
| Take a clock that is behind the record by seconds for the wrong one. | The record may be seconds ahead, and then a fast clock would take the cluster's ahead for good. |
| Count the leader's own clock among the hosts. | It may share a machine with one of them. |

**Cost.** If the leader and most hosts share one clock that is ahead, a restart now follows them, though the store is right. The hosts are heard only after the first renewal of the seat, so the clock is behind until the next.

A tester of the fix (a model) had a restore wait for the new leader, and it was served within that time: `--at 10s` undid 52 s of writes. The command now waits while the clock is unconfirmed and differs from its own, and then refuses.
`TestADistanceIsNotTakenFromAClockThatNobodyBearsOut` shows that.

**What that left.** With fewer than two hosts there is no third witness. A store that is 30 s behind after 40 s reads just like a right one after 10 s, beside a leader that is 30 s ahead.
The earlier time is kept, since the cluster's clock cannot go back.

**The fix that stands** deleted all this: [the hosts carry the time](carried-time.md), so one host is enough.
