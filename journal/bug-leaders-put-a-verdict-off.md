# Short-lived leaders put a verdict off without end

**Found by** a reviewer of the fault tests (a model). With a new leader every 12 to 25 s, [7 cases got no verdict](changed-fault-tests.md).

**Cause.** Once the old release is gone, a fault must last for up to 24 s before it is a verdict. Nodes keep the counts, but only the leader knew
for how long a fault had lasted, and how much of the minute had passed. Each new leader began both again.

| option | why not |
| --- | --- |
| End the minute by the cluster's clock. | The trial would end with no verdict, and the bad release would be cleared. |
| Have nodes time their faults. | A fault is a rate over the whole fleet, against a baseline that no node has. |
| **Save the leader's progress in the fleet's record.** | It costs a swap every 2 s during the minute. |

**Fix.** Every 2 s the leader saves a `fleet.Hearing`: the time judged, the state of the tests for up to eight series that are going wrong, an overload's
length, and the growth of up to four nodes' memory. The next leader goes on from there. It does not weigh nodes' first reports again for those series,
since that would count their calls twice. Time with no leader is no part of the minute, and a new leader always judges for 5 s itself.
A canary's watch still begins again under a new leader, which only holds the rollout.

**A wrong guess.** Transcript 136 was expected to find out the mutant of those 5 s, and so was a variant with no inherited doubt. The mutant survived both:
the model app counts all its earlier writes as failed, so its first report raises a doubt. That mutant now has a test in package `observe`.

**Tests:** transcripts 150 and 151, and `TestANewLeaderJudgesForWhatIsLeftOfTheMinute`. No test has an overload or a leak that spans leaders.
