# L25: A preview slept through a timer that it had acknowledged

**Found by** an independent tester of the control plane (a model).

**How it showed.** The leader died between its claim to put a preview to sleep and the handoff. A request then set a timer. The next leader
let the preview sleep, and the timer fired only at its next request.

**Cause.** The time to wake is taken from the node's report when the claim is made. Later work was noticed only if it was under 2 s old when the step ended.

**Fix.** The claim has the node's uptime as of that report. If the node has worked since, however long ago, the preview wakes again at once and
reports its timers afresh. A node also counts a commit that changes a wake time as work, since its request may have waited for long.
Having the node report the timers of ranges that it has let go would not have helped apps that were built with fa2ef7c.

**Cost.** One more field in a claim. A claim that an earlier controller made has none, so its preview wakes once more.

**Test.** `TestAPreviewWakesForATimerThatWasSetAfterItsClaimToSleep` in `internal/sim`.
