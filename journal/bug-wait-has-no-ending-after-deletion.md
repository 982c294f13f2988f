# A wait for a restore or a purge had no ending if its fleet was deleted

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `fleet restore --wait` and `cell delete --purge --wait` exited 2, which says that nothing was changed, and their JSON had no `ending`.

**Cause.** Only the wait for a release took "not found" for its fleet's deletion.

**Fix.** All three do, and end as `superseded`.

**Test.** `TestAWaitForARestoreOrAPurgeIsSupersededByItsFleetsDeletion` in `internal/controller/admin`.
