# After a restore to too early a time, a deleted cell could not be restored to the right one

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cell was deleted, and restored to a time before it existed. A restore to a time at which it had data then exited 0 with "nothing has changed its data since", and the cell stayed empty.

**Cause.** The first restore went back over all the steps since the second's time, so it alone was in the lineage. It had found no cell and left none, and so counted as no change. But the state to compare with is that at the time.

**Fix.** For a restore to a time, such a restore hides nothing: the steps that it went back over are in the lineage again. So the user's deletion also still counts, and a fleet's restore lists the cell as `stays-deleted`.

**Options.** Comparing the restore with the state at the time is shorter. But a fleet's restore would then bring back a cell that its user had deleted, without `--include-deleted`.

**Cost.** None.

**Tests.** `TestGoingBackToATime` in `internal/protocol/undo`. `TestRepeatsKeepToTheirRule` in `internal/controller/restore` now also asks that a first restore to a time takes every cell that is not as it was, and finds this by itself.
