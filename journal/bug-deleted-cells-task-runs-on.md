# B16: A deleted cell's task ran on

**Found by** an independent tester (a model).

**How it showed.** A task from `Start` went on with the user's data after a deletion or a purge.

**Cause.** A task on its cell's own node sent nothing, so it never learned of that.

**Fix.** A commit that overwrites a cell has its tasks ask whether they are still wanted. The options are in [task-heartbeats.md](task-heartbeats.md).

**Test.** `TestDeletingACellEndsTheContextOfItsStartedTask` in `internal/node/tasks`.
