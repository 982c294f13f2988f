# K2.3: Under a guessed clock, a host that was ahead fired timers early

**Found by** [an independent check under wrong clocks](check-of-0.4.0.md) (a model).

**How it showed.** A leader and its host were a day ahead of the store when the cluster started. A timer for a date was due a day early.

**Cause.** A guess may be behind, so timers ignored it. That took "unknown" for "the host is right".

**Fix.** A timer fires only once the guess has reached it too. That had been [rejected](one-clock.md), because a timer for an hour from now would be moved back to the guess, and fire when that was put right.
But firing and setting need not go by the same clock. Under a guess, a timer is set by the later clock and fires by the earlier, so it is early by neither.

**Cost.** Until the two clocks agree, such a host's timers are late by their difference, also if it is the store that is wrong. One that was set from a wrong `time.Now` meanwhile stays as late.

**Tests.** `TestNoTimerIsEarlyWhicheverWayAGuessIsSettled`. One row of `TestTimersGoByTheWallClockUnlessItIsFarAhead` had demanded the old rule.
