# Noticing that a log has lost its end

## Problem

A missing slot shows only if something says that it existed. For a log's last slots that was the present leader's last report. With a leader that had never
heard from the node, 10 of 30 acknowledged writes were served as the whole cell. The aim is that any leader notices the loss of a write that was 2 s old
when its node died. A PUT each second costs $13 a month.

## Options

Costs are calculated for 180 nodes in one lane, and 30 previews with 1.25 writes a second each.

| who records the end | a month | verdict |
| --- | --- | --- |
| Every node, in its record, each 1.5 s. | $1,700 | Over half the budget. |
| The leader, for all nodes in one object, twice a second. | $26 | It records nothing while no controller runs, and that is a likely time for trouble. |
| The supervisor, from a file of the node's. | nothing | It is lost with the host. |
| **Whoever writes the slots: a relay in its lane's record, and a node in its own for its own slots.** | about $180 | Chosen. |
| That, but a node skips its swap when a leader says that it has recorded the end. | about $40 | Not built. It is both mechanisms at once, and the next thing to try if previews' bills matter. |

Nearly all of the $180 is for previews, which have no lane: 0.43 PUTs a second each. Heartbeats are not recorded, so an idle node or lane pays nothing more.
A lane's record already said how far its slots were saved, and only had to be swapped sooner.

PUTs to the record in one simulated minute, from `TestRecordingALogsEndCostsLittle`:

| | before | after |
| --- | --- | --- |
| a node with no lane, idle | 2 | 2 |
| the same, with a write a second | 3 | 30 |
| the same, busy | 2 | 39 |
| a lane, idle | 8 | 11 |
| a lane, busy | 13 | 59 |
| a node in a lane | 2 | 2 |

## What failed

At first any commit in a node's own slot led to a swap. But nodes in a lane use their own slots as they start, and whenever their relay is late, all at once.
`TestManyNodesShareFewPUTsAndWaitNoLonger` counted 236 to 289 PUTs in its second. A later batch says which earlier ones were saved, and the lane's record covers
that batch. So one that follows within 750 ms now spares the swap, and the count is 101 to 114.

The new swap was often the first to meet an emptied store, and called that damage. It now says that the store is behind, as the node's other checks do.

## Putting the slots back

At first the fencer wrote the log's end into its record even when it had found the last slots missing. That end was only as far as the record or a report had
known. When the slots were put back, the damage was gone and the end stayed. A leader that had watched the log refused the ranges for good, and any other
served them without the later writes: 43 of 57 in a node's own slots, and 10 of 57 in a lane (`TestEveryWriteIsBackOnceALostEndIs`). The fault is older
than the recording: a reported end, or a damaged lane, fixed the end in the same way.

Now such a record stays in the phase `fencing`, and only its `saved` is raised, so that a later leader sees the gap too. The next fencer finds the true end.
Extending a sealed log instead would have needed proof that nobody had recovered a range from the shorter one.

## What is left

Slots must be put back newest first, over any seal in their place. Otherwise a fencer can find a log that looks whole, and lacks its last 2 s.
A fencer of protocol 3 ignores `saved`. A store that loses the record's last revisions too is an older store, which the witness is for.

## Three faults of lanes and records

- A batch may pass an unsaved one if it has a lane to go to. The ride could end before the batch was sent, and the lane's name leave the record, so a fencer
  took the gap for damage. The name is now pinned at the moment of that choice. Choosing again under the lock would not do, as the batch is closed by then.
- A relay acknowledged two contents for one batch, as from a cloned process. Refusing only the second is not enough, since its next batch could come before the
  original's. So the node is closed in the lane, and both copies stop. A fencer that finds two contents in two lanes reports damage.
- A read without an ETag made the next swap unconditional. The probe now reads, and a swap refuses such a record.
