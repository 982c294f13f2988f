# An import that was ahead of the cell's release went unchecked

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** In a rollout, files whose `user_version` was one too high were refused by the new release's nodes, and taken by the old one's. Those cells never got the new table.

**Cause.** A file may count as many migrations as the fleet has had. A node that had fewer skipped the check of its tables.

**A fix that was undone.** That node refuses the file unless it is forced, or is an export as Sluice left it.

**Why it was undone.** `TestPromises` in `test/audit` imports sound files during rollouts, and nine were refused. So a rollout was no longer unnoticed, which is worse than taking a file whose count is false.

**Fix.** With each import, the leader names the node that has the most of the fleet's migrations. A node that gets a file which is ahead asks that one for the tables, columns, indexes, views and triggers
that the file's count of migrations leaves, and makes the usual check. So both releases take and refuse the same files. If that node does not answer, the import is sent again.

The record already has a digest of each migration's schema, which would need no other node. But it would refuse a sound file that spells a table differently, or has one more.

**Test:** `TestAFileThatIsAheadOfItsCellsReleaseIsCheckedInARollout`. Without the fix, 28 of its 40 false files were taken. The tester's script now takes none of 20, and `TestPromises` passed.

**Cost:** one call between nodes for each file that is ahead. With the named node paused, such an import took 30 s, which is `limits.handler`. Meanwhile it holds one of its node's two places for checking the files of `fleet import`.
An independent tester of this fix (a model) cut two hosts off from each other in a staged rollout. Half of 100 sound files that were ahead then waited, as for a cell without a node, and still did after 480 s.
Before the fix they took a second, unchecked. The wait was kept, since the check's outcome is unknown meanwhile.

**A file that nobody could check was still taken (DATA42):** after a rollback, just after all of the new release's nodes were killed, and in a preview. Unknown passed for fine.

| option | verdict |
| --- | --- |
| Refuse it | A prototype did. It also refused sound exports after a rollback, and would refuse sound files whenever the new release's nodes restart. |
| Start a node for the import, or keep every schema in the record | The program may be the one that crashes, and every step rewrites the record. |
| Go by the ledger's digest, then ask a node, and otherwise wait or refuse | Chosen. |

The digest cannot refuse, since a sound file may spell a table differently. But it can accept, and it needs no call, so an export of the new release no longer waits for another host.
If no node can be asked, the import waits while a program that has the migration is rolling out with no verdict. Otherwise it is refused, and `--force` takes it.

**Cost.** After a rollback, a sound file that is spelled differently, or has a table that a handler made, needs `--force`. So does one whose migration has come back in another program, while all of that program's nodes are down.

**Tests.** `TestAFileThatIsAheadOfItsCellsReleaseIsCheckedAfterARollback`, `TestAFileThatCannotBeCheckedWaitsOnlyForAReleaseThatIsRollingOut` and `TestExportOfANewerSchemaGoesOnlyIntoAFleetThatHasHadIt`. `TestPromises` passed.
