# `rollback --to` printed a restore that undid a good release

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After two earlier rollbacks, `rollback --to 1` advised a restore that covered a release with the program of release 1. All its writes were undone.

**Cause.** `Fleet.Undone` stopped only at a rollback to the same number, and the same program goes by several.

**Fix.** It stops at any release with the program and settings of the target, unless that was judged bad, or the rollback takes its secrets back.

An independent tester of these fixes (a model) found that the first fix also stopped at such a release that had not reached every cell, and so hid the bad one before it.
It also left out the first of two changes of secrets (`TestARollbackOfSecretsUndoesEachChangeOfThem`). Now only a release that has had every cell counts (`TestARollbackUndoesABadReleaseThatAnUnfinishedOneHasSuperseded`).

That in turn took in an unfinished release which the rollback runs again. Such releases are now left out at the start of the span (`TestARollbackSparesAnUnfinishedReleaseThatItRunsAgain`).

**Tests:** `TestARollbackUndoesNoReleaseThatRanItsOwnProgram`.
