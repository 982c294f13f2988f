# PATH3 and KN5: Routes moved paths that nobody had accepted, and repeats ran twice

**Found by** two testers (models).

**How it showed.** After a verdict, the deploy of a fix took a waiting change of routes along, and every path lost its cell. Under `compare: report` no change waited at all, and repeats of keyed writes ran again in the empty cells.

**Cause.** The moves were treated as one more difference. So a bad release was no standard for them, and a policy could waive them. A key was looked up only in the path's present cell.

**Fix.** `Fleet.RouteMoves` compares with the live table, whatever its release's health, and [such a release is not completed unaccepted](one-table-of-routes.md#acceptance).
For 12 minutes after a gateway learns of a move, it asks the path's former cells for a request's key, and the request carries those records, as a slow upload does.

**Cost.** A keyed request for a moved path makes one more read in that time, and gets 503 if the former cell cannot be asked.

At first the look was a read, and missed a first try whose handler was still running. It now waits behind the cell's queue (`TestARepeatInAnotherCellGetsTheAnswerOfAFirstTryThatWasStillRunning`).

**What is left.** A first try that is held up before that queue, as by a paused gateway or a slow `Admit`, has no record yet. A repeat that overtakes it runs in the new cell too.
A fence in the old cell would close the gap. It would take a write for each keyed request, and a call that programs of 0.6.0 lack, so it was not built.

**Tests.** `TestAPathThatLosesItsCellHoldsAReleaseThatIsNotCompared`, `TestAReleaseThatHasRescuedEveryCellStillWaitsIfItMovesPaths`, `TestARollbackWaitsOnlyIfPathsGetOtherCells`, `TestARepeatCarriesItsKeyFromThePathsFormerCell`,
`TestARunningFleetGetsItsFirstRoutesAndIsRolledBack`. `TestKN5ARepeatDoesNotOvertakeItsFirstTryAcrossRoutes` shows what is left.
