# A resumed restore ran `--where` afresh, and doubled a letter

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A restore with `--at` and `--where` was cancelled after `bob` and before `alice`, whose timer then paid him. Resumed, it took only her, and she paid him again.

**Cause.** `bob` had been mended, so he no longer matched, and only selected cells can be drawn in by mail.

**Fix.** A restore that goes on with an unfinished one of the same selection takes that one's saved list of cells, and does not run the statement.
With `--before-release` that takes `--resume`. The first fix did not ask for it, and a tester (a model) showed that a cell which no longer matched was then taken.

**Test.** `TestAResumedRestoreKeepsItsFirstSelection`.
