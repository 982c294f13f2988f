# R1, R2: A manual stage was passed without a promotion

**Found by** an independent tester of the controller (a model).

**How it showed.** `apply` removed a stage that the release had passed, and the manual one at which it waited was skipped. Before steps were cut at stages (R1), a step could also
overshoot one. What remained of that was a stage at 99%, which was rounded up to all 64 ranges and then left out.

**Cause.** `Passed`, `Promoted` and `Superseded` were positions in a list that `apply` replaces. So was the place of the watch, whose time carried over to another stage.

**Fix.** `Fleet.withSpec` counts them again, by percent, in the swap that changes the stages. An unused promotion stands only if its stage is still the next. The watch goes by
the percent too. A stage always leaves one range behind.

Storing percents would have changed the record for controllers of fa2ef7c, which count positions. Counting again needs no new field, and costs nothing.

**Tests:** `TestWhatWasPassedAndPromotedFollowsAChangeOfTheStages`, and transcript 90.
