# PATH1: A path's cell depended on a hint

**Found by** a tester (a model).

**How it showed.** While routes changed, answered writes vanished from their URL. A held group's paths went to new cells and came back. A gateway that started with no leader used other routes than the rest. A gateway that had been paused wrote to the old cells.

**Cause.** The gateway chose among several tables by its guess of a cell's release, and its copy of the tables had no age limit.

**Fix and cost.** [One table at a time, under a lease](one-table-of-routes.md).

**Tests.** `TestAllGatewaysLeadAPathToOneCell`, `TestAPathChangesItsCellOnlyAtTheEndOfARolloutThatSaidSo`, `TestAHoldAndAMoveOfPathsRefuseEachOther`, `TestAnUploadThatOutlastsItsRoutesDoesNotReachTheOldCell`, `TestASocketIsClosedOnceItsPathLeadsElsewhere`.
