# A dead node's lost record kept its cells down for good

**Found by** a second reader (a model), as a part of SERVE70. [A dropped span of the index](an-index-that-cannot-be-mended.md) had taken three nodes' records.

**How it showed.** Four nodes took writes around two rollouts. All hosts were lost, and one node's record was deleted. `fleet repair --yes` exited 1, and 10 of 40 cells stayed down.

**Cause.** [The repair](damage-and-repair.md) gave a log up by a field of its node's record. We had held that without the record, nothing says whom to fence. But nearly all that a record says shows elsewhere.

**The rule.** A repair gives such a node a stand-in record, and each of its leases a gap. The usual recovery and repair do the rest, so nodes need no new code and the store no new format.

| the record said | the stand-in goes by |
| --- | --- |
| where the log begins and ends | the batches that the store has, in the node's slots and in lanes |
| its lanes, and its read lease | every lane that is not sealed, and the longest lease |
| its tail objects | a listing |
| what it had borrowed | the wills through which each of its leases has passed, and those givers' tail objects |
| its will | the latest epoch of each range that another node's will or log shows |

**An heir may be alive,** and only the lost will names it. So the repair is refused if a range that has a node rests on the record. It also fences each node that has not told the leader what it holds.

**What failed.**

- We first meant to force the gap by a `saved` that lies one slot past the end. That leaves a hole before the seal, in which a paused node could still save. The leader now writes the gap into the lease.
- A new field in the record would have needed format 5, and so would have shut out apps of 0.6.0, which cannot be replaced while their ranges are down.
- A node that had rewritten its loans as its own tail object showed their commits twice, and the salvage stopped at the repeat. One seed of twelve lost writes that way. It now skips a commit that it has seen.
- Fencing every node that held no range killed an idle replacement. That counted as a crash, and the release was judged bad.

**Cost.** The recovery waits out a read lease of 12 s, and may seal the fleet's lanes. The search reads every dead node's record, and each log that is left. Every cell of the node is overwritten, and its feed gets a `gap`, even if it has lost nothing.

**What is left.**

- If a giver's record and its heir's are both lost, the heir's loans are not found. Cells then go back further than their bytes require, as the repair's listing allows. With all twelve records lost, all 40 cells served again, and each had lost writes. That took four minutes on an overloaded machine, and a second try had not ended by then.
- If an heir never wrote and only the lost will named it, its release is unknown, so in mid-rollout its range may return to the earlier release.
- This change of ownership has not been checked in `models/`.
- **A lost lease is still beyond repair.** We designed its stand-in and did not build it. The listing of `packs/RANGE/` is not the lease's list. It also has uploads whose swap never landed, among them large commits that were refused, and the half of a split range
  names its parent's packs. To take them all could serve a write that its client was told had failed. Sizes and sums would have to be read from each pack's end, and `lease.All` must first learn to pass a missing lease.

**Tests.** `TestARepairFindsEveryWriteOfARangeWhoseNodesRecordIsLost` and `TestGivingUpAGiversRecordFencesItsHeirOrIsRefused`.

## A second reader

A model read the fix, and found a race. The leader took the stranded ranges first, and then the nodes that had reported. An heir whose first report came in between was spared its fence, though the survey still called its ranges stranded. Now the nodes are taken first. `TestARepairSparesOnlyNodesThatReportedBeforeItsSurvey` checks that order; the race itself was not run.

One narrower case stays, by reading: a live heir whose own record is corrupt too, and whose log shows no tenure yet, is not fenced.
