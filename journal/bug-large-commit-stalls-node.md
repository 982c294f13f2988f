# D2: One large commit stalled its node

**Found by** an independent tester (a model).

**How it showed.** A backfill of 400 MB got the node given up, and over 400 requests got 504.

**Cause.** It was one batch of the node's log, whose heartbeat waited behind it.

**Fix.** A commit of over 2 MiB is saved as a pack of its own. The options are in [large-commits.md](large-commits.md).

**Tests.** `TestALargeCommitDelaysNoOtherCellNorTheHeartbeat` in `internal/sim`, `TestABackfillOfALargeCellFailsNoOtherRequest` in `test/e2e`.
