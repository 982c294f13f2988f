# U3: A gateway that woke from a pause reset a connection

**Found by** the audit, once.

**How it showed.** A gateway was paused for 5.9 s. As it woke it reset one connection, whose request had no answer.

**Cause.** Go reports a read deadline that has passed before it looks for data. A connection that had been unused for nearly 30 s got a request during the pause,
and was closed with that unread. The audit's own run could not be traced, but this gives the symptom: of 300 such connections, 65 were reset, twice.
A first try with ten connections showed none, since the poller finds the first data before the timers run.

**Fix.** A read deadline that is noticed over 50 ms late is extended once, by a second.

**Cost.** None.

**Tests.** `TestARequestThatCameDuringAPauseIsInTime`.
