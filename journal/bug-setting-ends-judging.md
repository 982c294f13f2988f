# R7: A change of settings dropped the rollback, or ended the judging

**Found by** an independent tester of the controller (a model), and one of the operator's tools.

**How it showed.** `secret set` just after `deploy --rollback-on-failure` left a bad program on the canary. In the last minute, `env set` left one that failed every write on all cells, with no verdict.

**Cause.** The change is a new release. It had none of the deploy's options, and was compared with the release before it, which has the same program and so excused all that it did.

**Fix.** The release names the one that it `Continues`, and takes its options. Cells that `--replace-hosts` has already moved stay on their new host. If the program was in its last minute,
the record keeps a `Probation` with the older baseline, and the leader runs that trial beside the new one. Its verdict is on the program, so a rollback goes back past both releases.
While the new release looks worse than its predecessor, the setting is the suspect, and the program is not blamed.
For the same reason its nodes give evidence on the program only once the earlier release has none. The command says when a change rides on an unfinished rollout.

Holding the change for the rest of the minute would delay an urgent secret. Comparing it only with the older release would blame the program for a bad setting, and roll back too far.

**Tests:** transcripts 93 and 94, and `TestEveryCellChangesItsHostWhateverElseChanges`.
