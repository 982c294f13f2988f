# B3: A rollback silently brought back a rotated key

**Found by** an independent tester (a model).

**How it showed.** After a deploy and a rotation, `rollback` left the program, and the old key worked again.

**Cause.** It undid the newest release, whatever that had changed.

**Fix.** A finished change of secrets is undone only with `--secrets`. If the intent is unclear, it prints both commands. The options are in
[rollback-rules.md](rollback-rules.md).

**Cost and limits.** Scripts that relied on that need the flag.

**Test.** `TestAFinishedChangeOfSecretsIsUndoneOnlyOnRequest` in `internal/protocol/fleet`.
