# The status said nothing of mail that could not reach its recipient

**Found by** an independent tester of partitions (a model), as a lead. It was not tried on a cluster.

**How it showed.** Mail between hosts that could not reach each other waited, and the fleet was `Healthy` with no problem named. Only the log and a metric told.

**Cause.** The status named only work in which the app had failed.

**Fix.** A node follows one pair of cells whose parcels get no answer, and reports for how long. After a minute the status names the node. Counting failed tries
was ruled out, since every failover has some. The health stays as it is, as for other work that no user waits for, and no letter is lost.

**Cost.** One more field in a node's report, which earlier controllers ignore.

**Tests.** `TestANodeReportsMailThatCannotReachItsRecipient` in `internal/node/mail`, and `TestHealthFollowsWhatUsersGet` in `internal/controller/plan`.
