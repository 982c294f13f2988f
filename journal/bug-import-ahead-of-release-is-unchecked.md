# An import that was ahead of the cell's release went unchecked

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** In a rollout, files whose `user_version` was one too high were refused by the new release's nodes, and taken by the old one's. Those cells never got the new table.

**Cause.** A file may count as many migrations as the fleet has had. A node that had fewer skipped the check of its tables.

**A fix that was undone.** That node refuses the file unless it is forced, or is an export as Sluice left it.

**Why it was undone.** `TestPromises` in `test/audit` imports sound files during rollouts, and nine were refused. So a rollout was no longer unnoticed, which is worse than taking a file whose count is false.

**What is left (DATA42).** A node of the new release could check the file for the old one. That was not built. The script is in `test/known`.
