# An import that was ahead of the cell's release went unchecked

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** In a rollout, files whose `user_version` was one too high were refused by the new release's nodes, and taken by the old one's. Those cells never got the new table.

**Cause.** A file may count as many migrations as the fleet has had. A node that had fewer skipped the check of its tables.

**Fix.** That node refuses the file unless it is forced, or is an export as Sluice left it.

**Test:** `TestAnotherProgramsFileThatIsAheadOfTheAppNeedsForce`, which failed before.

**Cost:** after a rollback, an edited export of a cell with the newer schema needs `--force`. An unedited export that is ahead is still taken unchecked, even if it is another fleet's.
