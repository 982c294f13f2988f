# A restore missed what a release wrote after a hold had ended

**Found by** a tester (a model).

**How it showed.** A hold ran out, so Sluice released the bad program again as release 3. After a fix, `--before-release 2` exited 0 and left every bad row.

**Cause.** Only a rollback widened the releases that a restore covers.

**Fix.** It now covers the catch-ups that follow its last release. If an operator's change of settings has carried the program on, the plan says so and names `--through-release`. Those are not covered unasked, since the setting may have been the fix.

**Cost and limits.** None.

**Test.** `TestARestoreCoversTheCatchUpsOfItsReleases` and `TestARestoreNamesTheLaterReleasesOfTheSameProgram`.
