# FLOW3: A run that started its successor dropped signals

**Found by** a tester (a model) who tried other systems' bug reports.

**How it showed.** A run took messages as signals, and started a new run from `transact`, as the manual advised. 5 of 8 signals that were answered 200 reached no wait.

**Cause.** Every ending erased the signals that waited, and no order of calls could take them all first.

| option | verdict |
| --- | --- |
| Signals belong to the id, and any next run gets them. | A second click on "approve" would approve the next job. |
| Leave a run stuck that returns while signals wait. | That second click would stop a sound run for good. |
| Give a late signal to the last wait, if the function returned straight after its timeout. | That is [an approval after its deadline](bug-late-wait-takes-late-signal.md). |
| Refuse signals while a run is past its last wait. | Nobody knows that a wait was the last until the function returns. |
| **They go to the run's successor.** | Chosen. |

**Fix.** A successor is a run that the run's own transaction starts with its function, or while cancelling it. Any other may be a child that waits for an approval of its own. It gets the signals when the run ends, or its own successor does if it has ended too.
At first a cancel handed them over at once. An earlier child with the same function would then have had them in place of the successor that the same transaction went on to start.

**What remains.** A run with no successor may end without waiting for a signal, and then no code exists that could take it. The table has why no later run may. The signals stay in the cell until the run is forgotten, and a restore brings back both.
A successor with another id can take a newer signal before the run has returned.

**Tests.** `TestEverySignalReachesARunOrItsSuccessors` draws pauses and moves for four ways to hand over. `TestANewJobGetsNoSignalOfTheLast` has the limit.
