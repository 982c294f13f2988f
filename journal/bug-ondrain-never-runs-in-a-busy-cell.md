# SERVE11: `OnDrain` never ran in a busy cell

**Found by** an independent tester of the gateway (a model).

**How it showed.** A subscriber that read everything at once waited 40 s for `OnDrain`, in a cell with 100 broadcasts a second.

**Cause.** Only a pass that found nothing new for the socket started the call. Each pass waits for the store, so there always was something.

**Fix.** A pass that finds the request notes where the outbox ends. The call comes once the client has had that much. Another `AwaitDrain` moves the mark. The tester's 20 parts then took 3.2 s.

**Cost.** Messages that were sent after `AwaitDrain` may still be queued when `OnDrain` runs.

**Test.** `TestOnDrainRunsInABusyCellOnceItsClientHasHadWhatWasQueued`.
