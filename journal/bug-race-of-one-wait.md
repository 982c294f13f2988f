# A wait still raced a timer, or a call that came a moment late

**Found by** a tester (a model) who read [the refusal of races](bug-race-of-waits.md).

**How it showed.** A race of `waitFor` and `setTimeout` waited for ever. A race of a sleep and an async function that awaited something before its `waitFor` gave "expired", though the signal came in time.

**Cause.** The guest watched only races that began with two calls pending.

**Fix.** It watches every race of a run's own code. A wait is refused while a race is open that began beside a wait or two calls, or while any race is open and another call is pending.
To refuse every wait under every race was simpler, but libraries race a whole job against an abort signal, and that works.

**What remains.** A timer that races a job which only later comes to its wait looks just like such an abort signal. The timer never wins.

**Test.** `timerRace`, `slowEntrants` and `abortable` in `TestHowRunsEndInAGuest`.
