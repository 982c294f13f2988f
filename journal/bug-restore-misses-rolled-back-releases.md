# A6: The restore that a rollback printed took fewer cells than it had counted

**Found by** an independent tester (a model).

**How it showed.** After two rollbacks in a row, `rollback` said three cells, and its restore took one and exited 0.

**Cause.** The two worked out the last bad release separately.

**Fix.** The count and the restore come from the same plan. The options are in [restore-plans.md](restore-plans.md).

**Test.** `TestTheRestoreThatARollbackPrintsDoesWhatItSaid` in `test/e2e`.
