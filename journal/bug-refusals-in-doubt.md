# No refusal was recorded during an outage of the store

An independent tester (a model) froze the store, and 10 s later had a viewer's token try `sluice drain`. It was told that it needed the role admin. The trail never had that, and nor had the controller's directory.

**Cause.** From 2.5 s into an outage the leader is [in doubt](a-leader-in-doubt.md), and turns each refusal into a 503, so that the client asks again. That came before the trail's check, which keeps no 503.
So [keeping refusals on disk](bug-refusals-hide-others.md#the-rest-of-leak5) worked only in an outage's first seconds. Its test had a hung store beside a leader that never doubted.

**Fix.** A refusal for the token or its role is recorded although the caller gets a 503. Others, such as an unknown fleet, are not: they say nothing of who tried what they may not.

**Cost.** A client repeats the call, and each repeat is counted. A token that a successor has made is recorded as unknown by a replaced leader.

**Test.** `TestALeaderInDoubtRecordsWhomItTurnsAway`.
