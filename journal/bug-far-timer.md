# L25: A timer for a far-off time fired at once

**Found by** an independent reviewer of the code (a model).

**How it showed.** Timers for `time.Unix(1<<62, 0)` and for Go's largest time fired within two seconds.

**Cause.** `UnixMilli` overflows there, and a time before 1970 counts as due. A time far enough in the past could likewise never fire.

**Fix.** The time is first compared in seconds, which cannot overflow, and kept between 1970 and the end of the year 9999. Refusing such a
time would have broken apps that use it for "never". Later years were not kept, since JSON has no form for them.

**Cost.** None. **Test.** `TestAFarTimerWaits` in `sluicetest`.
