# The guests' watchdog blamed code for time that was not its own

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** After one task had computed for 3 s, up to 20 of 20 others were lost. Handlers that only waited for a slow store got 500, as if they had looped.

**Cause.** The watchdog timed a guest's whole spell, and judged whoever had the thread at its last look.

**Fix.** It keeps two times. The guest's decides on moving others away. Only an event's own share, without waits for the store and without pauses, makes it guilty. Shares add up over a spell, so loops that take turns are still caught.
Beside other tasks, code that nobody waits for now gets the same half of `limits.handler` as any task.

**Cost.** Handlers that have been undone eight times for the store can hold all of a node's guests until they end. Other requests wait meanwhile.

**Tests:** `TestWhatBecomesOfALanesGuests`, `TestALateLookDoesNotChargeOneEventsTimeToTheNext`.
