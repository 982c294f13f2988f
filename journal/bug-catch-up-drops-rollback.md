# HELD3: The end of a hold switched the automatic rollback off, and slowed a later one

**Found by** a tester (a model), on real processes.

**How it showed.** A release with `--rollback-on-failure` failed on probation, just after a hold had ended, and all 200 cells went on failing. And once a catch-up had a verdict, a later rollback waited at every stage.

**Cause.** The catch-up counted as a release that had replaced the deploy. Its verdict, which was about one group's data, was held against the program.

**Fix.** A catch-up [is the release that it repeats](orders-decide-first.md). A verdict on one that never had every cell slows no rollback that leaves the group alone. [At first it condemned nothing](bug-groups-verdict-forgotten.md).

**Cost.** The same program can be deployed again without `--force` after such a verdict. It is rehearsed on the group again.

**Tests.** `TestAVerdictOnACatchUpIsNoVerdictOnItsProgram` and `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName`.
