# U3: A gateway that woke from a pause reset a connection

**Found by** the audit, once.

**How it showed.** A gateway was paused for 5.9 s. As it woke it reset one connection, whose request had no answer.

**Cause.** Go reports a read deadline that has passed before it looks for data. A connection that had been unused for nearly 30 s got a request during the pause,
and was closed with that unread. This is a cause that gives the symptom. The audit's own run could not be traced.

**Fix.** A read deadline that is noticed over 50 ms late is extended once, by a second.

**Cost.** None.

**Tests.** `TestARequestThatCameDuringAPauseIsInTime`.
