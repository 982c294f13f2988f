# HELD6: `--on live` exited 0 and left a leaked key in use

**Found by** a tester (a model), on real processes.

**How it showed.** A deploy had brought a new key to a tenth of the cells. Setting that same key with `--on live --urgent` said that no release was needed, and 160 of 200 cells kept the old one. Setting a value back to the live one did nothing either.

**Cause.** If the change made no release on top of the rollback, the rollback was dropped too, although it was the change.

**Fix.** A rollback that [is decided on](orders-decide-first.md) stays.

**Cost.** None.

**Tests.** `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName`.
