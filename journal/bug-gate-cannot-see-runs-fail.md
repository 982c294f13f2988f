# FLOW8: The gate could not see runs fail

**Found by** a tester (a model) of runs, who got four bad releases past the default gate.

| release | cause | fix | test |
| --- | --- | --- | --- |
| Its steps all threw, in a loop with a sleep. | A step was no evidence, and a leg that ended in a sleep was a success. | Each step counts, and a failed one is logged. | `TestEachStepIsEvidence` |
| A rejected promise made a paid step repeat without end. | A lost leg was a success, and was retried for ever. | A leg whose process is lost is a failure. After three losses in a row the run is stuck. Its retries, and legs that only moved, count for neither side. | `TestARunWhoseLegsAreLostIsStuckAndNoSuccess` |
| It signalled the opposite. | The comparison only counted orders for runs. | It compares the id, the function or event, and the payload. | `TestWhatIsADifference` |
| After a rollback, it renamed a step of waiting runs. | Runs were rehearsed only if the old program had any, and its lack of the function excused the failure. | Either program's runs are reason to look. The holder tells its successor which functions it has, and a run is passed over only if both lack its function. | `TestRunsThatARollbackHasLeftAreRehearsed` |

A route for each step's name was the first idea. But names may be made in a loop, and would fill the table of routes. So a function's steps share a route, and the verdict's line names the step.

**Cost.** The first release with runs has its cells rehearsed. A stuck run still repeats its step, at last every ten minutes. TypeScript's payloads are compared as bytes, so a new field in a signal is a difference.
Against a program of 0.6.0, orders are still only counted.

**What remains.** A step counts only when it ends, as a task does. So a release whose steps never return is not seen. A step may rightly take an hour, and nothing says how long is too long.
