# D5: `backup restore` overloaded its node

**Found by** an independent tester (a model).

**How it showed.** It gave up in 3 of 8 runs, after printing 100%. 68% of other cells' reads were refused.

**Cause.** A node took 64 cells at once from each of 32 streams, one refusal cut a stream, and a failed range counted as done.

**Fix.** A node takes 32 in all, as background work, and waits while it is overloaded. The options are in [backup-cut.md](backup-cut.md).

**Cost and limits.** A restore takes longer on a busy node.

**Tests.** `TestARestoreWaitsForANodeThatIsOverloaded` in `internal/node/backup`, `TestARestoreThatFailsNeverShowsAllDone` in `internal/backup`.
