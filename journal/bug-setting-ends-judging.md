# R7: A change of settings dropped the rollback, or ended the judging

**Found by** an independent tester of the controller (a model), and one of the operator's tools.

**How it showed.** `secret set` just after `deploy --rollback-on-failure` left a bad program on the canary. In the last minute, `env set` left one that failed every write on all cells, with no verdict.

**Cause.** The change is a new release. It had none of the deploy's options, and was compared with the release before it, which has the same program and so excused all that it did.

**Fix.** The release names the one that it `Continues`, and takes its options. Cells that `--replace-hosts` has already moved stay on their new host. If the program was in its last minute,
the record keeps a `Probation` with the older baseline, and the leader compares both releases with that, each by its own nodes. If the earlier one has raised a doubt
and the new one is bad by that standard, the verdict is on both. A rollback then goes back past both. The command says when a change rides on an unfinished rollout.

Holding the change for the rest of the minute would delay an urgent secret. Comparing it only with the older release would blame the program for a bad setting, and roll back too far.

**The first fix was wrong in two ways**, as an independent tester of these fixes (a model) showed. It put the earlier release's verdict on the new one, and so stopped the
very change that mended a bad setting (transcript 97). And it left out a second deploy of the same program (transcript 96).
The second try passed in the simulation and failed on a real cluster: nodes excuse cells that came to them failing, and by then all did. The older baseline now counts those.

A fault that first shows on the later release may be either's. If the earlier has no node left, `--rollback-on-failure` goes back past both (transcript 98).
A further tester found two more faults: a release between the two did not count as showing that the program does well, and a verdict on the earlier release alone rolled nothing back (transcript 99).
A third found that two changes still hid the program. [One rule](bug-two-settings-hide-a-program.md) has replaced the comparisons above.

**Tests:** transcripts 93 and 94, and `TestEveryCellChangesItsHostWhateverElseChanges`.
