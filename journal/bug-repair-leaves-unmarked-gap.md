# After a repair, the past lacked writes, and a restore dropped them

**Found by** a tester (a model).

**How it showed.** `fleet repair --from` brought back four writes of a damaged log. `cell query --at` a later time showed the cell without them, and `cell restore --at` deleted them. Both exited 0.

**Cause.** Nothing in the history said that commits were missing before a repair's.

**Fix.** A repair's commit says so, and from which second. A time between then and the repair is an error for that cell, unless it has a later commit. The mark is in the field that only a restore uses, so 0.6.0 reads and keeps it. To begin the range's history afresh would have been simpler, but the letters that a repair queues again are in that history.

**Cost and limits.** Nobody knows which cells had a lost write, so all of a range's get the error. The gap begins at the range's last merge, or at the backup if that has the same state. If an earlier attempt may have merged the range, it begins at the cell's last write. A cell that has left no trace has no commit to mark, and reads as empty. Repairs by a program of 0.6.0 have no mark.

**Test.** `TestThePastThatARepairHasGivenUpIsNotRead`.
