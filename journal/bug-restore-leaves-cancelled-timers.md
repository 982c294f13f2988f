# A restore silently left cells whose timers the release had cancelled (UNDO2, DATA3)

**Found by** a tester (a model).

**How it showed.** A timer that had failed, or was due within 3 s, was cancelled by a bad release. The restore neither took nor named its cell. By reading, a cancelled task was missed too, and under a fast clock a timer that had run passed for cancelled.

**Cause.** Work that was gone counted as run if its time could have come.

**Fix.** A commit now [says that it cancels](what-a-restore-can-tell.md#timers-and-tasks). Without that, the restore finds the step that ended the work, and names the cell if that does not settle it.

**Cost and limits.** A timer that a program of 0.6.0 cancelled in its last minute is named, and not taken. That used to be so only for its last 3 s, and without a name.

**Test.** `TestACancelledTimerIsNeverPassedOverAndOneThatRanIsNeverHarm` and `TestWorkThatRunsBesideAnIdleWriteIsNoChange`.
