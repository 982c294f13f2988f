# R7: A program that shared a bad one's fault passed

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** Two programs had the same fault, and both had `--rollback-on-failure`. It showed in the first one's last minute, just after the second was deployed. The first was judged bad.
The second took every cell with no verdict, and every write failed.

**Cause.** The second was compared only with the first, which excused all that it did.

**Fix.** If a program has looked bad when a new one takes its last cell, the new one gets its [probation](bug-two-settings-hide-a-program.md): for a minute it is also compared with the release before both.
Cells that came to it failing count, as they do for a change of settings. A program that has served before, or has been pardoned, gets none.

It is not judged so at its canary. It is no worse than what it replaces, a few cells are no fair sample of those that came failing, and it may be the cure.

**Cost.** Failures do not tell a shared fault from cells that the first has damaged. So a cure that is deployed before the first has its verdict is judged bad if more than `errorRate` of the calls still fail, once it has
every cell. A restore that is under way holds that verdict off. A cure that is deployed after the verdict is compared only with the bad program, as before.

**Tests:** transcript 121, which failed before. `TestOnlyANewProgramIsComparedWithTheReleaseBeforeOneThatLookedBad` and `TestAPardonForAnHeirLeavesTheVerdictOnTheProgramBeforeIt`.
