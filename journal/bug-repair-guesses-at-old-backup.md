# A repair guessed whether a backup of 0.5.0 was the newer

**Found by** a full run of the tests. It was [what an earlier fix left](bug-repair-prefers-older-state.md).

**How it showed.** A repair kept an older state though the backup had the lost write, or overwrote sound writes after a backup from a machine whose clock was ahead.

**Cause.** Such a backup has only its own machine's time of its beginning.

**Fix.** The command also compares the commits' numbers, and refuses the backup, before it overwrites any cell, if they disagree with that time. Numbers alone cannot decide, since they go back with a repair. Both would have to mislead at once for a wrong choice.

**Tests.** `TestTheOrderIsInDoubtIfAnOldBackupsTimeAndItsCommitsDisagree`.
