# FLOW4: A reader got two outputs spliced into one

**Found by** a tester (a model) of runs.

**How it showed.** A cell was restored to before a timer that starts a run. A reader with five chunks of the first run resumed, and got chunks 6 to 10 of the second, with no `restart`.

**Cause.** Each new run numbered its chunks from 1, or from its namesake's last. A restore, a deletion or a day's wait made the cell forget those.

**Fix.** A run numbers its chunks from the microsecond of its start.

That was not enough. A reader whose last chunk was gone got `restart` with the last chunk below its own. If a restore brings back an earlier run of the same id, the reader has had none of that run's chunks, and would never get them.
The cell cannot tell whose chunk a lost number was. So such a reader now gets `restart` with the id 0, and all the output. A follower that stays connected still gets the exact `restart`.

**Cost.** Ids have 16 digits. A reader that resumes from a lost step's chunk reads the output again.

**Test.** `TestAReaderNeverSplicesTwoRuns`.
