# FLOW2: Node.js's own TypeErrors ended runs for good

**Found by** a tester (a model) of runs. A reader of the manual (a model) added the case of a step.

**How it showed.** A release called `createHash("sha256").update(undefined)`. Five of five waiting runs failed, and the rollback saved none. `throw new Error(e.message)` could leave a run stuck instead.
A `TypeError` inside a step was saved as the step's result. Uncaught, it failed the run, though the manual said that a rollback could save it.

**Cause.** The node went by the prefix `TypeError: `. Node.js puts a code before the colon, and a guest dropped the prefix `Error: `.

**Fix.** The guest decides by `instanceof`, and begins the text with the type's name for those two types alone. The node accepts a code. A flag in the frame would have needed the text as well, for guests that are deployed.

| option for a step | verdict |
| --- | --- |
| Any `TypeError` leaves the run stuck, as a panic does in Go. | Programs may catch it, and `fetch` throws one when the network fails. |
| Save it, and take the entry back if the function throws. | The step's chunks are firm by then, and a move in between would fail the run in its replay. |
| **Hold the entry back until the function makes its next call or returns.** | Chosen. If the function throws first, the step was never saved, and the run is stuck. |

**Cost.** Each retry of such a run does the step again, with its key. If a node dies between the error and the next call, the step runs again too.

**Test.** `TestHowRunsEndInAGuest`.
