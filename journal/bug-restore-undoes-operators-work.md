# A2, L14: A restore undid an operator's work

**Found by** an independent tester (a model).

**How it showed.** A repair by `cell exec` was lost, an imported cell was deleted, and a deleted one came back. So were deletions and imports made
while a restore ran.

**Cause.** History could not tell an operator's commit from the release's.

**Fix.** A commit names its maker, and each order is checked against what has happened to its cell since the plan was made. The options are in
[origins.md](origins.md).

**Tests.** `TestAnOperatorsWritesAreNotTheReleases` in `internal/protocol/undo`, `TestAnOrderMindsWhatHappensAfterItsSurvey` in
`internal/node/restore`.
