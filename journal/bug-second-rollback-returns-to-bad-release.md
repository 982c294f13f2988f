# A repeated rollback brought the bad release back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Release 2 destroyed data and answered 200. The rollback from it was judged bad, because release 1 failed on the new rows. The job ran `sluice rollback` again,
which gave release 2 to every cell with no watch, and exited 0.

**Cause.** The default target was the last finished release without a verdict. Only a rollback that was the newest release, and had no verdict, kept a second one from choosing what it had undone.
A test even expected this, against the manual's "Running it twice changes nothing more". A fix that failed after such a rollback, with `--rollback-on-failure`, did the same with nobody asking.

**Fix.** The search for the default target passes over every release that a rollback to a proven one has undone. The repeated command changes nothing, and with `--wait` exits 1 for the verdict.
Going forward takes `--to`, as the status advises. A first try only widened the guard for the newest release, and so missed the failing fix.

**Cost.** None, except for a script that relied on a second bare rollback to undo a failed one.

A tester of this fix (a model) showed that a rollback to a release that had never finished still let the undone one return. One that has reached every cell now counts too.

**Test:** `TestASecondRollbackChangesNothing`, whose wrong row is replaced by three.
