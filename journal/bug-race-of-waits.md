# FLOW5: `Promise.race` of a run's calls had the wrong winner

**Found by** a tester (a model) who tried other systems' bug reports.

**How it showed.** A race of a sleep of 8 s and a wait gave "expired", though the signal came after 1 s. In the other order it never ended.

**Cause.** Calls take turns, so the first always wins.

| option | verdict |
| --- | --- |
| Let waits overlap. | A journal would need entries for several waits at once, which 0.6.0 could not replay. |
| Refuse any wait that is asked for beside another call. | `Promise.all` of waits is right, and tool calls that each need an approval do that. |
| Look for the calls' promises among the race's. | `.then` and async functions hide them. |
| **Refuse a wait while a race is open that began with two calls pending.** | Chosen. |

**Fix.** A guest that has runs wraps `Promise.race` and `Promise.any`. The refusal ends the leg, so no `catch` takes it for an outcome. The run is stuck and loses nothing. A race of steps alone still works.

**What remains.** A race that is written by hand, with `new Promise`, looks just like `Promise.all`.

**Test.** `TestHowRunsEndInAGuest`.
