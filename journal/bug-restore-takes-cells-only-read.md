# A1: A restore took cells that the bad release had only read or kept up

**Found by** an independent tester (a model).

**How it showed.** After a rollback, `fleet restore --before-release` took cells that had only had a keyed read, a closed socket, a sweep or a new
empty table. 388 of 400 lost a later write.

**Cause.** Any commit that was stamped with the release counted as its write, and most commits are Sluice's own.

**Fix.** Each commit says who made it, and what it did to the data that the app can see. Only the release's changes count. The options are in
[origins.md](origins.md).

**Cost and limits.** About 1% more instructions for each write.

**Tests.** `TestARestoreTakesOnlyTheCellsThatTheReleaseChanged` in `internal/node/restore`, `TestAMigrationIsTheReleasesWriteOnlyIfItChangesData` in
`internal/node/restore`.
