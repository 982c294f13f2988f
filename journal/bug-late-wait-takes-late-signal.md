# FLOW6: A wait took a signal that came after its deadline

**Found by** reading the code (a model).

**How it showed.** A run waited 30 s for an approval, and was held by a restore. An approval that came after a minute ended the wait. A late timer had the same effect.

**Cause.** A wait looked for a signal before it looked at the time, and a signal had no time.

**Fix.** A signal's number is now the time at which it came. One that came after the deadline is left for the next wait. A flag on the signal would have outlived its wait under a program of 0.6.0.
Signals that 0.6.0 saved have low numbers, and count as early.

**Test.** `TestAWaitTakesNoSignalThatCameAfterItsDeadline`.
