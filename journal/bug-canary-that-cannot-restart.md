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

## The fix blamed a sound canary as an outage ended

An independent tester (a model) took away a file that both releases need to start, and killed every node. In 2 of 6 runs an old node was the first to start again, and the canary was judged `never ready` at that instant.

**Cause.** A release's failed starts are forgotten once a node of it is ready. So the old release's first start ended the excuse, while the canary still waited for its next.

**Fix.** If the old release has failed to start too, the canary must fail a start that began after the old one was last ready. That delays a true verdict until the canary's next start.
`TestACanaryGetsAnotherStartOnceTheOldReleaseStartsAgain` fails without it.

**What is left** (K2.7). If no old node has to start in time, the canary is still blamed, as the cost above says. `TestK2_7AnOutageThatOnlyACanarysStartsMeetIsNoVerdict` is expected to fail.
Undoing the rule would leave a broken canary's cells down with no verdict, which is worse.
