# B4: A rollback that was judged bad advised a rollback

**Found by** an independent tester (a model).

**How it showed.** The old program could not read rows that the new one had written. The rollback halted at 75%, and its verdict barred the restore.

**Cause.** A rollback's verdict was treated as a deploy's.

**Fix.** The advice names the cause and the ways out. A restore lifts that verdict. The options are in [rollback-rules.md](rollback-rules.md).

**Test.** `TestARollbackThatFailsOnNewerRowsIsMendedByARestore` in `test/e2e`.
