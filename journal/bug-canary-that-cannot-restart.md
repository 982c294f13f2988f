# A canary that no longer started got no verdict

**Found by** a developer (a model), as a lead, and reproduced on real processes by another.

**How it showed.** The canary's node was killed, and each replacement panicked as it started. After a minute its cells were still down, and there was no verdict on which `--rollback-on-failure` could act.

**Cause.** A kill is no crash, and nor is a failed start. Failed starts brought a verdict only until one node of the release had been ready.

**Fix.** A release that has yet to reach every cell is `never ready` again if it has lost a holder, and no longer starts. The rule that lets a fix rescue such a release's cells decides that, so one bad host brings no verdict.
Nor is there one if the old release has failed to start meanwhile, or for a rollback to a good release.

**A wrong first version** excused the release only while the old one kept failing to start. In the simulation, that excuse lapsed after a while, and the release was blamed.

**Cost.** If a sound release needs a service to start, and its canary is killed while that is away, it gets the verdict, as it would at its first start. The old release is a witness only if it was started too.
A release that has reached every cell is not judged so, since nothing is left to compare its starts with.

**Tests.** `TestACanaryThatNoLongerStartsGetsAVerdict` failed before. `TestACanaryIsNotBlamedForStartsThatOthersExplain` has the sound cases. On real processes the verdict now comes, and `--rollback-on-failure` brings the cells back.
