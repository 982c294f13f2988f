# FLOW10: A detached request whose cell had moved outlived the cell's purge

**Found by** a tester (a model).

**How it showed.** After a deploy the cell was purged, and the request's stream still sent its data 25 s later.

**Cause.** In its grace the request only slept, and nothing told its old node of the purge.

**Fix.** It asks the cell's holder every 1.7 s. A started task has a record in its cell to ask about, but a record would cost each detached request a write. So a node remembers for five minutes which cells it has overwritten,
and the request says how old it is. The answer is 409, since a node of 0.6.0 answers 410 to any task that it does not know.

**Cost.** One small call for each moved request, every 1.7 s.

**What is left.** The request runs to the end of its grace if the new holder is of 0.6.0, cannot be reached, or loses the cell between the overwrite and the next question.
Ending the request whenever its cell changes holder again would close the last gap, but would cut answers in every rollout that meets a failover.

**Test.** `TestAnOverwriteAtItsCellsNewNodeEndsARequest`.
