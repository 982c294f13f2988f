# A restore took idle cells for an earlier release's backfill (DATA3)

**Found by** a tester (a model).

**How it showed.** Release 2 filled a column with `unixepoch()`, and release 3 had a migration that changed no value. Cells that ran both at once were taken by `--before-release 3`, and lost later writes.

**Cause.** The comparison ran the earlier migration again, at another time.

**Fix.** It [finds the columns that do not repeat](what-a-restore-can-tell.md#an-earlier-releases-backfill). A cell that differs in no other is left and named.

**Cost and limits.** Harm to such a column itself is only named.

**Test.** `TestAnEarlierBackfillThatDoesNotRepeatCostsAnIdleCellNothing`.
