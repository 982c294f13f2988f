# A large file that came during a handoff moved untried

**Found by** an independent tester of the operator's tools (a model), by reading.

**Cause.** A giver sends its taker the state of each cell that is written during a handoff. It builds that from the commit's patch, and a file of over 1 MiB has none.

**Fix.** The giver sends the names of such cells, and the taker takes their images itself.

**Test:** `TestALargeFileThatIsImportedDuringAHandoffIsTriedByItsTaker`, which failed before. It was not shown on real processes.

**Cost:** one listing of a range for each such cell. As with any late write, the trial comes after the move (K5.19).
