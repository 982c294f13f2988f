# REST5: A cell that was suspended for its handlers was not named

**Found by** an independent tester (a model).

**How it showed.** After two requests whose handler never returned, the cell answered 503. The status had no word of it, and the fleet was `Healthy`.

**Cause.** A node suspends cells for two reasons, and reported only those that had crashed nodes.

**Fix.** It reports both. A purge drops the name, though the handlers run on.

**Test.** `TestACellThatIsSuspendedForItsHandlersIsNamed` in `internal/node/sched`, which failed before.

**Cost.** A leader of 0.4.0 words such a suspension as "for 0s more, after 0 nodes died".
