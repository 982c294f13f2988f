# Values in memory

**Problem.** A prototype kept state by a cell's name. It outlived undone writes and rehearsals, and 50 of 50 counters went wrong. Yet loading a document for each message costs milliseconds.

Only the chosen design was built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How long a value lasts | Through the app's own commits | For one commit. That is always right, but an editor would load its document for each keystroke. |
| What readers get | Values of their own, for one commit | The writer's. It changes those before it commits, so a reader would see what may be undone. |
| How an undone transaction is noticed | Using a value marks it as lent, and only a commit clears that | Dropping it on each path of failure. One path that is missed would be a wrong answer. |
| A value's weight | Four times what was read to load it, or its `MemoBytes` | Walking it by reflection, which races with the app and counts what values share. |
| Another process's values | A token, which changes whenever they must go | A list of keys to drop. A message that is late would leave a wrong value in use. |

A handler's own `ROLLBACK TO` drops nothing, and nor does a change to rows that the handler does not make in the value too.
