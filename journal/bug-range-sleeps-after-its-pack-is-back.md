# A range's timers slept on after its pack was put back

**Found by** an independent tester of the core (a model).

**How it showed.** A node took a range whose pack was missing. The pack was put back, and the fleet was `Healthy`, but a timer had not fired 120 s after it was due. Feed entries waited too. One request to the range woke them.

**Cause.** A range's indexes were read once, when it arrived. After a failure only a request or a command read them again, and until then the node knew of no timer.

**Fix.** A load that has failed is tried again, after 1 s at first and after 10 s at the most. One that succeeds late counts as a gain of the range, so the node looks for waiting feed entries too.

**Cost.** A damaged range reads the indexes that it lacks every 10 s.

**Test.** `TestARangeWakesByItselfOnceItsPackIsBack`.
