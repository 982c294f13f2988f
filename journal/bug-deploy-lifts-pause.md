# R3: A second deploy lifted a pause

**Found by** an independent tester of the controller (a model).

**How it showed.** A pause between rollouts held the first deploy. The second went to every cell.

**Cause.** `Deploy` ended the pause of any unfinished release, and took the held one for the one that had been paused.

**Fix.** No deploy ends a pause, and the command says that one holds its release. `resume` does, and so does a rollback, which is the way out.

The other option was to keep ending a pause that was set in mid-rollout. But a pipeline that deploys each commit would then lift whatever a person had paused.
**Cost:** whoever pauses a rollout and deploys a fix must now also resume.

**Tests:** `TestAPauseOutlastsLaterReleases`.
