# L3: Moving the store lost writes, and fired timers twice

**Found by** three independent testers (models), of S3 and of the storage core.

**How it showed.** After "stop every role", a copy of the bucket and a start, 40 of 40 cells answered 200 without their writes. With a whole copy, 20 of 20 timers charged twice. A lease that
was put back from an older copy was served too.

**Causes and fixes.**

| cause | fix | test |
| --- | --- | --- |
| The manual never said to end the nodes, which outlive the roles and go on packing and trimming. | It has the steps, with the supervisors' `SIGUSR1`. | |
| A supervisor adopted nodes that use the old store, where no fence reaches them. | A node's record on its host names the store. A supervisor of another store kills it before it lists it. | `TestNodesEndWhenTheStoreHasMoved` |
| An older lease and a newer log read as a range with an empty tail. | A node's record in the store has the revision of each lease that its log was trimmed or deleted for. An earlier revision is damage. | `TestALeaseThatIsOlderThanItsLogIsDamage` |
| A leader that knew a later epoch ignored such a lease in silence, and requests hung. | It names it as damaged. | `TestALeaseThatHasGoneBackIsNamed` |

Another independent tester then found two gaps. The record lacked the ranges in which a crashed node had been idle, so its fencer now adds every lease that it takes. And a large commit changes only the lease,
so the record is now swapped just after each: `TestALeaseFromBeforeALargeCommitIsDamage`. A third was a copy from before a split that no trim had followed: `TestALeaseFromBeforeItsSplitIsDamage`.

**Cost.** A large commit waits for one more write. At first it did not, and a node that died in that round trip left no evidence. A node's record grows by about four bytes for each range that it has held. The field is additive. Changing only the address of the same store now restarts a host's nodes.

**Options.** Listing a range's packs for later revisions needs no new field, but a pack of the very next revision may be an upload whose swap never landed, and that is the common case of a torn copy.
The log's position in place of the revision would miss a large commit, which changes a lease and skips the log.

**Leases that no record vouches for.** That is one which names no holder, or whose node ran an app of fa2ef7c, or whose node's log has been deleted whole. For those the taker lists the range's packs, and refuses the lease if one was written after a later
revision: `TestAnOlderLeaseThatNamesNoHolderIsDamage`, `TestAnOlderLeaseIsDamageThoughItsNodeRecordedNoRevisions`. It costs such a takeover, and a preview's waking, one listing.

**Leases that name no holder**, known from reading the source (a model). Such a lease leads to no node's record, and the writes of its next holder may be in no pack. So whoever takes one now saves its new revision under
`reached/` before it serves, and refuses a lease that is behind that note. If it dies in between, its fencer saves the note. That covers a copy from before a range's first holder too:
`TestAnUnheldLeaseIsAnOlderCopyThoughLaterWritesAreOnlyInALog`, `TestALeaseFromBeforeItsFirstHolderIsDamage`. A fencer also recorded the leases that it took only when it deleted the log, which one damaged lease could put off for ever.
It now does so when its recovery ends, and each second until then, since a tester of this fix (a model) showed that one failing lease keeps it from ending: `TestALeaseFromBeforeATakeoverIsDamageWhileTheLostLogIsKept`,
`TestALeaseFromBeforeATakeoverIsDamageThoughItsRecoveryNeverEnded`. A takeover goes unrecorded if its fencer dies in that second, until a leader has the lost log swept.

That costs a new fleet, and a preview's waking, a GET and a PUT for each range, and a new fleet a listing too. The reads go beside that of the lease. A recovery makes one more PUT, and one for each range that its lost node had only just got.

| option | why not |
| --- | --- |
| A note for every move | It doubles a rollout's writes, and a handoff is vouched for by its mark and its giver's record. |
| A note before the swap | If the swap never landed, the right lease would be refused. |
| Search every log for a later epoch | Each node of a new fleet would read the logs of all others. |

**A lease of a retired node of fa2ef7c.** That app records no revisions, and while the fleet runs it the taker is that app too, so only the controller can check. Before a leader has a node recovered that never reported to it, it now reads
that node's record. If the log has been deleted and a lease still names the node, it reads the logs of the other lost nodes, and refuses the recovery if one has a commit under a later epoch. Such a recovery costs one more GET, and in that rare case the logs.
The tests are `TestANewLeaderRefusesOlderLeasesOfANodeThatRecordedNoRevisions` and `TestALaterEpochInALostLogShowsALeaseOfADeletedOneToBeOlder`. On real processes, the case that had served an earlier value is now refused.

**What is left.** A copy that was made while nodes ran is refused, not mended. Nodes on a host whose supervisor is not restarted still run on the old store, if the manual's steps are skipped.

The controller's check does not find later writes of fa2ef7c that are only in packs: `test/known/core/older_lease_of_old_apps_trimmed_log.py` (L3). A pack of the next revision may be from a swap that never landed, and refusing that
would keep a range down after an ordinary crash. To tell them apart, the controller would have to fence the log, and compare it with each range's packs, before every recovery of that app. That was not built.

N34 is the takeover that goes unrecorded: `test/known/partitions/older_lease_of_short_lived_taker.py`. Neither of its two fixes was built. Recording a takeover before its range is served adds a write to every recovery's wait, on one key that all fencers share.
Searching the logs whenever a lost one has been fenced before would have each repeated recovery read them all, just when the store is slow.

**Later.** N34 was ended by [a note at each failover](positions-for-late-facts.md).

## K1.5: Nodes of the old store

No fix was found, and this is why. A copy only reads the old store, so no node can learn of it, and whatever is acknowledged between the copy and the first start on it is lost to the copy by any design.
From that start on, the new roles could end the old nodes. But the old store and its nodes are then exactly an original beside a copy that runs as a second cluster, which must not disturb it. Only the operator knows which of the two is meant.
The new gateways cannot use those nodes, since they fail to prove that they share a store. The test is `TestK1_5ANodeThatIsFencedInACopyOfItsStoreWritesOn`.

## K1.6: A log of 0.2.0

**How it showed.** In the simulation, a lease from just before the last checkpoint was recovered without that checkpoint's writes, if the node's record had no revisions. A lease that is two packs behind was refused already.
On real processes of 0.2.0, a cell then answered 200 with none of its 4 writes. With the fix it answers 503, and has all 4 once the newest lease is back.

**The first attempt** refused a lease beside a pack of its very next revision, wherever the node's record has no revision. Sound ranges were then called damaged after ordinary crashes, within six seeds each of `Bulky` (5105) and `Large` (5103), so it was undone.

**Fix.** The fencer now reads such a pack's index. It refuses the lease only if the pack has a commit that neither the lease's packs nor the log's tail have. A checkpoint or a merge whose swap never landed has none.
Only the lost lease said where the index begins, so it is searched for by the hash in the pack's name.
The check is made only for a log that was trimmed without `Saved`, which every version since 0.3.0 sets. So it does not touch today's crashes, which were what undid the first attempt.

**Cost.** The recovery of such a log takes one more listing for each range, and reads the indexes if it finds such a pack. Sound data can be refused, if the last run of 0.2.0 or 0.1.0 was killed between an upload and its swap, and:

- the pack was that of a large import, or of a handoff through the store whose last commit was not yet in the log. The store then has the same objects as if the swap had landed and the lease was put back; or
- its index is over 1 MiB, where the search stops.

The error names the pack, and the range opens once that is deleted. Nothing acknowledged is only in such a pack.
An independent tester of this fix (a model) showed the import's case on real processes, in 2 of 2 runs. Kills in a failover, a rollout and a resize opened whole.
That was SERVE28. The fix was kept, since the refusal names its cure, and the old bug hid acknowledged writes in silence.

**Tests.** `TestALeaseFromJustBeforeTheLastPackIsDamageThoughItsNodeRecordedNoRevisions` failed without the fix. `TestAPackWhoseSwapNeverLandedIsNoDamageThoughItsNodeRecordedNoRevisions` fails if either the tail or the lease's packs are left out of the comparison.

## SERVE28: Take the pack

**The two cases cannot be told apart.** 0.2.0 uploads a pack, swaps the lease, and writes nothing else of that. Kill it before the swap, or kill it after the swap and put the earlier lease back: the store has the same bytes.

**They need not be.** In the first case the pack's commits are in doubt, so they may take effect. In the second they were acknowledged, so they must. Taking them is right in both. The fencer now adds the pack to the lease, and drops from the tail what the pack has.

It still refuses if more than that one swap may have happened: there are two such packs, the pack or the rest of the tail does not follow, the range has halves, or some log has a later epoch of it. So it does if the index is over 1 MiB.
`fleet repair` ends such a refusal, by giving the pack up.

| option | why not |
| --- | --- |
| Refuse all logs of 0.2.0, and say to upgrade through 0.4.0 | Data that any release stored must open. |
| Pass over the pack | That is the silent loss of K1.6. |
| Refuse, and let `fleet repair` end it | A sound cluster would need an operator to accept a loss that it has not had. |

**Cost.** An import that 0.2.0 had called off for a move, in the instant in which its upload ended, takes effect after all if that node was killed before its lease next changed.

A second reader (a model) looked in the source of 0.2.0 for any other refused write that could appear, and found none. A checkpoint packs only what the log has saved. A fenced node's swap could still have landed, so it was in doubt.
If an import was called off and its cell then written, the tail has the pack's commit number, so the pack is passed over. If another node wrote it, the range is refused.

**Tests.** `TestALeaseFromJustBeforeTheLastPackLosesNothingThoughItsNodeRecordedNoRevisions` takes the place of the test that asked for the refusal, and asks for the write. `TestALeaseFromJustBeforeTheLastPackIsDamageIfALaterHolderHasWritten` keeps the refusal.
On real processes of 0.2.0, the tester's kill in a large import now opens with all 745 writes, and with the imported cell.
