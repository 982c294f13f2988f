# R11: A release that flooded the store held up its rollback

**Found by** an independent tester (a model).

**How it showed.** Nothing moved for up to a minute.

**Cause.** Its own lag closed the gate `logs_keeping_up`.

**Fix.** For a rollback from such a release, lag is waived and all nodes move in one step. The options are in
[leaving-a-flood.md](leaving-a-flood.md).

**Test.** `TestARollbackFromAReleaseThatFloodsTheStoreIsQuick` in `test/e2e`.
