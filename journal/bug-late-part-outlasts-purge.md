# A13: A compaction's late upload kept a purged cell in history

**Found by** an independent tester who read the code (a model).

**How it showed.** A purge cancelled an upload, which landed 8 s later. The purge ended with the name and bytes in `history/`.

**Cause.** The last sweep looked only at packs.

**Fix.** The holder also rewrites the parts of history that its lease does not name. The options are in [purge-job.md](purge-job.md).

**Test.** `TestAnAbandonedUploadThatLandsLateDoesNotOutlastAPurge` in `internal/sim`.
