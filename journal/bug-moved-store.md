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

**Cost.** One more write follows a large commit, which does not wait for it. A node's record grows by about four bytes for each range that it has held. The field is additive. Changing only the address of the same store now restarts a host's nodes.

**Options.** Listing a range's packs for later revisions needs no new field, but a pack of the very next revision may be an upload whose swap never landed, and that is the common case of a torn copy.
The log's position in place of the revision would miss a large commit, which changes a lease and skips the log.

**What is left.** A copy that was made while nodes ran is refused, not mended. The logs of apps built with fa2ef7c have no revisions. An older lease that names no holder has no log to be checked
against, so only a leader that has seen the later one refuses it. So it is with a copy from within the round trip after a large commit, and with one whose node's log was not discarded by the fencer that took that range. Nodes on a host whose supervisor is not restarted still run on the old store, if the manual's steps are skipped.
