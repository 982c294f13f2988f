# A callback's error failed another cell's task, and was saved there

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** Tasks shared a connection that Alice's had opened. Bob's callback threw. Alice's `onResult` saved the text, with Bob's card, and Bob's task never ended.

**Cause.** Node.js runs a connection's callbacks in its opener's context, and the guest took that for their owner. Log lines and `AsyncLocalStorage` went the same way.
A line that came 256 events after its own had no cell at all, since the node had forgotten the event.

**Fix.** An owner is a guess, so the text of an uncaught error never goes to a task's result, a task or an asker. It goes to the log.
A socket or worker that a second event writes to is no event's. After an uncaught error the guest collects its garbage, and fails each run whose promise went with that, since nothing can settle it.
Version 2 of the guests' protocol has the guest name the cell of each line.

**Not taken.** No owner for any connection: a handler whose own connection failed would wait out its time. The last writer as the owner: that is wrong whenever requests overlap.

**A timer that runs another's callback (LEAK3).** A timer or a promise of one event's may run another's callback, as in a batching library. If that threw, the first event failed, and the log had the text under its cell.
A handler's text also reached the verdict. Two things could be mended, and were:

- The text of an uncaught error is logged under no cell, also after its event's end. The event, its log line and the verdict get only the file and line.
- A handler, which can be undone, runs once more before it fails. Its own callback then throws again, and another's has gone. So does a handler that is left stranded, since the error may have been its neighbour's in a batch. It costs a second run of each handler that has such a bug.

**Why the rest has no fix.** A task cannot run again, so it must be failed or spared at once. Take two programs. In one, Alice's timer calls a closure that Alice's task made, and that throws. In the other, Bob's task made the closure,
from the same line of the same library. V8 keeps no record of when or by whom a closure was made, and storing one in an array calls no hook. So the guest sees the same timer, stack and error in both.
To spare Alice in both reports success for a task whose own work broke off halfway. To fail her in both fails a sound task, which `onResult` hears of. Only the second is safe.
To spare her only if another event is left stranded fails too: her own callback may have thrown before the other's was called. A process for each cell would tell them apart, at tens of megabytes a cell, and would also end the sharing that the library is for.

**A second reader** (a model) checked that proof, and tried two more signs. The stack's functions are the same in both programs. Wrapping each closure as it is made needs the app's and its libraries' code to be rewritten, and
still names the maker of a shared library's closure, not its owner. The proof holds. But the mend had a cost that was missed: a line that names no cell outlasted the purge of the cell whose data it had, which 0.5.0 erased.
Such a line now ends with `anyCell=true`, and every purge in its fleet erases it. That also covers the purge of the callback's true owner, which 0.5.0 missed.

**Cost.** At most one full collection a second, while errors go uncaught. Two more frames for each event of a shared socket. Neither was measured.

**Tests:** `TestOneCellsUncaughtErrorNeverReachesAnother`, `TestALineNamesItsCellLongAfterItsEvent`, `TestAHandlerRunsAgainIfItsTimerHasRunAnothersCallback`.
