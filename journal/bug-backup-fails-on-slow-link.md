# A16: A backup could not be verified or restored over a slow link

**Found by** an independent tester who read the code (a model).

**How it showed.** At 30 Mbit/s, both failed.

**Cause.** Each attempt at the store had a fixed time, whatever it had moved.

**Fix.** An attempt ends only when its bytes stop. The options are in [backup-cut.md](backup-cut.md).

**Tests.** `TestBlobsCrossASlowLinkOnce` in `internal/backup`, `TestAnAttemptThatMovesBytesIsNotAbandoned` in `internal/base/bucket`.
