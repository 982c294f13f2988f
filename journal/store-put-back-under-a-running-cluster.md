# J3: Writes were acknowledged just after a bucket was put back

**Found** by a test on MinIO, after which the manual stated it as a limit.

**How it showed.** If an S3 bucket was emptied or put back while nodes ran, they acknowledged writes for up to 5 s more, and those were lost with the rest.

**Cause.** An append creates a new key, and succeeds in the older bucket as in the right one. S3 has no write that is conditional on another key, so only
a second request can show that the log is still there. That was made once a second, and no append waited for it unless it was 5 s old.

**Fix.** On every store but Sluice's own, which refuses a client that has seen more than it has, each append has a check beside it, and counts as saved once both have ended. The check is
three GETs at once: the writer's record, which must not have an earlier revision; the last slot that landed; and the last slot that landed before a check which has passed. The third is
needed since the last slot may itself have landed after the loss, and would then vouch for all that follow.

| who | checks |
| --- | --- |
| A node that saves in its own slots | beside each of them |
| A relay | beside each slot of its lane, for all its nodes |
| A node whose last batches are not in the lane that it sends to | beside the batch, and looks for them where they are. A relay's answer now names the slot. Without this, a relay that noticed the loss only drove its nodes to the standby, whose idle lane looked whole. |
| A large commit | before its swap, which would succeed on a lease that has not changed since the copy |
| The leader | reads its own record before it orders a range to be taken. A node that stops at once could otherwise be replaced, from the older bucket, before the next renewal. |

**What it guarantees.** The check begins after the batch has all its commits. If it passes, they were all made before the loss. So no write that reaches its node after the loss is acknowledged. One that was under way
may be, and is lost like one that was answered a moment earlier. No design avoids that, since an answer can be on its way to the client.

**Cost.** A write waits for the slowest of four requests in place of one PUT. A late check is sent again, as a late append is. Three GETs for each slot add 24% to the price of the slots at S3 Standard, heartbeats included.
A large commit, a failover and a preview's waking take one round trip more. Nothing changes on `sluice store`, so the published figures do not show it.

| option | why not |
| --- | --- |
| Check after each append | Every write takes two round trips, and clients can tell no difference. |
| Swap a counter beside each append | It doubles the PUTs, and one swap must wait for the last. |
| Read only the writer's record | It misses a copy from since the last swap, which for a node in a lane is 15 s. |
| List the newest slots | One request, but at the price of a PUT. |
| Let each node check for itself in a lane | It makes the requests that lanes exist to save. |
| Have the relay close its nodes | A standby's answer can come first. |

**A fault of the fix.** The checks first shared the connections of all small reads, so appends waited behind the reads of cold cells, as a tester of the fix (a model) showed. They now have their own: `TestACheckDoesNotWaitBehindOtherReads`.

**Tests.** `TestNoWriteIsAcknowledgedAfterAnUnguardedStoreIsPutBack`, `TestNoLargeCommitIsAcknowledgedAfterAnUnguardedStoreIsPutBack`, `TestASlotThatLandsAfterALossDoesNotHideIt`,
`TestChecksStopNoNodeOfAStoreThatLosesNothing`, `TestALeaderTellsBetweenRenewalsThatAnUnguardedStoreWasPutBack`, `TestSeeds/Unguarded`.

**Limits.** A bucket that is changed key by key is noticed once one of the keys that a check reads has gone. The same deletions sent to `sluice store` are noticed within 5 s, as are losses under an app or a relay of fa2ef7c.
An operator's command can still succeed in the second before the controller exits.

After a restart, the loss is noticed only by what is remembered outside the store. If the controllers' directories were put back with it, the whole cluster is as it once was, and no process can tell. A loss of only the last second
is missed because the witness is saved once a second; to close that, every write would wait for a controller's disk.
