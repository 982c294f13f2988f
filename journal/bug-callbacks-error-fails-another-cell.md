# A callback's error failed another cell's task, and was saved there

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** Tasks shared a connection that Alice's had opened. Bob's callback threw. Alice's `onResult` saved the text, with Bob's card, and Bob's task never ended.

**Cause.** Node.js runs a connection's callbacks in its opener's context, and the guest took that for their owner. Log lines and `AsyncLocalStorage` went the same way.
A line that came 256 events after its own had no cell at all, since the node had forgotten the event.

**Fix.** An owner is a guess, so the text of an uncaught error never goes to a task's result, a task or an asker. It goes to the log.
A socket or worker that a second event writes to is no event's. After an uncaught error the guest collects its garbage, and fails each run whose promise went with that, since nothing can settle it.
Version 2 of the guests' protocol has the guest name the cell of each line.

**Not taken.** No owner for any connection: a handler whose own connection failed would wait out its time. The last writer as the owner: that is wrong whenever requests overlap.

**What is left.** A timer or a promise of one event's may run another's callback, as in a batching library. Nothing shows that. If the callback throws, the first event fails, without the text, and the log names its cell.
A closure has no record of the event that made it, so the guest sees just what it would if the first event's own callback had thrown. To spare that event would save the half-done work of every handler whose own callback throws.
To spare it only if another is left stranded fails too: its own callback may have thrown before the other's was called.

**Cost.** At most one full collection a second, while errors go uncaught. Two more frames for each event of a shared socket. Neither was measured.

**Tests:** `TestOneCellsUncaughtErrorNeverReachesAnother`, `TestALineNamesItsCellLongAfterItsEvent`, `TestAReleaseThatSpeaksTheFirstVersionStillRuns`.
