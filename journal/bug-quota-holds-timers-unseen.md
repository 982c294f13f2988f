# N45: The status did not name timers that the quota held back

**Found by** an independent tester of the clients' side (a model).

**How it showed.** A fleet had used up `limits.storage`. A due timer did not fire, and only its node's log said so. A fleet whose users only read would be a bare `Healthy`.

**Cause.** The timer's handler succeeds, and its commit is refused. That counts neither as a failure nor as a user's refused request.

**Fix.** A node reports that the quota has refused a timer within 10 s, and the status names it. Counting it as a failure would blame a release for a full store.

**Cost.** One more field in a report. It takes a rebuilt app.

**Test:** `TestTimersThatTheQuotaHoldsBackAreReported`.
