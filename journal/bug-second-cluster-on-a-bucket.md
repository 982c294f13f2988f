# S8: A second cluster on the same bucket took the first one down

**Found by** an independent tester of S3 (a model). The second cluster's roles overwrote the first one's records, and its controller came to lead.

**Cause.** Nothing in a bucket said whose it was.

**Fix.** `meta/cluster` has a digest of the cluster's secret, created by a conditional write. Each role reads it before it writes anything, and exits if it is another's. A damaged one stops nobody, and is logged.

**Cost.** Two more reads as a role starts. A bucket of fa2ef7c is claimed by the first controller of this build that leads.

**Test.** `TestAStoreBelongsToTheFirstClusterThatClaimsIt`.

**A wrong first try.** The store's own process claimed too, which shut out a cluster that uses `sluice store` as a plain bucket under another cluster file.
An independent tester (a model) found two more. A stray gateway claimed a bucket of fa2ef7c, and locked its cluster out: `TestANewcomerDoesNotClaimAStoreThatHasHadALeader`. And the check waited for ever on a store
that refused it, where a role used to exit with advice: `TestARoleDoesNotWaitForAStoreThatRefusesIt`.

**Without a claim.** A tester deleted a damaged claim, as the log advises, and another cluster could then join until the leader changed. The leader's record now names its cluster too, and stands in for the claim:
`TestTheLeadersRecordStandsInForADeletedClaim`. Writing the claim again every few seconds would have left a gap.

A leader of fa2ef7c names none, so a stray controller could stand by and claim the bucket during the upgrade. A newcomer now calls such a leader, and exits if it has other credentials and still renews its record:
`TestALeaderThatNamesNoClusterKeepsStraysOutWhileItRuns`. A stopped cluster of fa2ef7c refuses nobody, and its bucket has nothing that says whose it is.
