# A late call of an overtaken move changed the live store

**Found by** a tester (a model), as REST18. It is what [the earlier fix](bug-overtaken-move.md) had left.

**How it showed.** A proxy held one delete of `sluice store move`. A second run ended the move, and the cluster made those keys again. When the delete landed, five live records were gone.

**Cause.** A run checked `meta/home` before each call, and nothing could stop a call that had left.

**The rule.** A store opens only when no call of an earlier run can harm it any more.

| option | why not |
| --- | --- |
| Conditions on deletes and uploads | At S3 an ETag is the content, and a record that is made again can have the same bytes. And no condition helps a late creation: a key that has been deleted is as absent as one that never was. |
| Copy the keys that can be made again only once the old store stands still | It spares most deletes, but not those in a target that has been used before, nor any late creation. It also lengthens the outage. |
| A prefix for each run | Every role would have to follow a pointer, and each repeat would copy everything. |
| Wait until signatures have expired | A command that stands still between its check and its call signs afterwards. |
| **On `sluice store`, a session for each run** | Chosen. The store already refused revoked writers in its commit loop. A run sends a session token, which is revoked before another run takes over, and before the store opens. |
| **On a bucket, say in `meta/home` when a harmful call has no answer yet** | Chosen. Another run then refuses that prefix, before any effect. |

**Why a bucket needs the refusal.** Take a creation that is on its way. A bucket judges it by its own key alone, and that key is absent both before the copy and after the cluster has deleted it. So the bucket cannot accept the one and refuse the other.

**Which calls are harmful.** Packs, history, tails and slots are never made again, and the cluster deletes their strays, since a paused node's calls land late too. A stray program is deleted as unused.
Those are nearly all of the bytes, and a pass copies them first, with no mark. So on a bucket such an object can still come back until the next sweep. All else goes under the mark.

**Cost.** On a bucket, two swaps for each pass that has records to copy. A run that is killed under the mark costs a new prefix, and a whole copy. An interrupted one waits up to 10 s for its answers, and clears the mark.
A `sluice store` of 0.6.0 counts as a bucket. On a bucket, a run's own attempt that timed out and was repeated can still land late, as any role's can.

**Tests.** `TestNoLateCallOfAnOvertakenMoveChangesTheLiveStore` and `TestAnInterruptedMoveAwaitsItsAnswersSoThatItsBucketCanBeUsedAgain`.
