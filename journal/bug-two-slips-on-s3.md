# M8: Long sessions failed under a role, and `SlowDown` in a 200 was missed

**Found by** an independent tester who read the code (a model).

**How it showed.** By reading, against S3's reference. Neither was tried on Amazon S3.

**Cause.** A session that is made from a role may last an hour at most. A batch delete can report throttling in the body of a 200.

**Fix.** Such a session asks for an hour, and that answer counts as throttling.

**Tests.** `TestASessionFromARoleLastsAnHour` in `internal/base/bucket`, `TestSlowDownIn200IsThrottling` in `internal/base/bucket`.
