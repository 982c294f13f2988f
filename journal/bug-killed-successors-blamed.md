# A sound release was judged to crash, and a holder could miss a second crash

**Found by** long fault runs on a loaded machine: see [tests that failed by chance](tests-that-failed-by-chance.md).

**How it showed.** The controller gave up two successors, and their holder reported that a trial had killed both. In another test a holder never reported a true second crash.

**Cause.** A holder cannot tell why a process ended. For the second: it asked five times for 200 ms whether the port was closed, which a starved holder can miss. And it made the old release's
run under the visit's context, which the controller ends on hearing of the death, so that the trial came to nothing and the suspect was dropped. Both are from reading: the stall was not reproduced.

**Fix.** The controller believes such a failure only if a node of the release has crashed by its own fault. Otherwise the rehearsal begins a new round, three times at most, so that a trial
which gets its node killed for memory still has a verdict. That needs nothing new from nodes. The holder waits up to 3 s for a clear answer, and finishes the old release's run.

**Tests:** `TestARehearsalBeginsAgainIfItsNodesWereKilled`.
