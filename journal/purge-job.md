# The purge as a job

[Erasure](erasure.md) has why a purge begins as a mark, and where names stand. This entry replaces its rounds and clearings.

## The problems

Each was shown by a test that failed.

| what happened | cause |
| --- | --- |
| After 80 relays had come and gone, every purge failed for good. | A role lists at most 5,000 keys under `data/`, because a preview is hostile. A dead lane leaves 64 seals. The simulation's store had no cap. |
| Two cells were purged together, and one's node could not be recovered. The other's bytes stayed in a tail object, and the status named no node. | A clearing swept at all its cells' holders, in a loop with no end, before it flushed any node. Any error began it again. |
| An erasure made a compaction give way, whose part landed 8 s later. The purge ended with the name and bytes in `history/`. | The last sweep looked only at packs. |
| In a bucket with versioning, the command said "purged". | Nothing looked. |

## Times instead of rounds

| option | why, or why not |
| --- | --- |
| Keep clearings, and give each step a deadline | The purges of a clearing still share their fate, and the decisions stay mixed with I/O |
| A goroutine for each purge | 500 purges would flush each node 1,000 times |
| **Each purge keeps the times at which it reached its steps, and each node, host and task when its last good order began** | Chosen. An order counts for every purge whose time it follows, so work is shared and fate is not |

`controller/erasure` is that, with no I/O. One function says what a purge waits for, and the purge ends when that says nothing, so the status cannot disagree with the rule.

Its test checks each ending against the log of orders, not against the job's state. That found a fault in the first draft: a flush that began at the very instant at which a purge's
wait ended counted for the purge, but did not carry its cell.

The 10 s for late writes used to begin at the erasure. By reading, that is too early for tails and slots: a node may go on uploading those with the cell until it has flushed. Now every node flushes, the wait begins,
and every node flushes again. This also replaced the rule that lanes are waited for twice after a lost node or a slow flush. The price is a second flush for a cell at rest. Bytes leave the logs
10 s sooner. Beside a stuck node, three cells were erased within two seconds.

A node that could not be recovered at first kept all purges from ending. [See below](#a-node-that-cannot-be-recovered).

Purges of one cell do share their fate. `TestTheWayBack` purged a cell twice, and found the name after `--wait`: the second purge had ended, and the first one's intent was still there. Each asks about a lingering name in
its own time, so either can be a flush ahead. Now a purge waits for those of its cell that were found before its name was erased. Waiting for all of them would never end if a name is reused and purged every few seconds.

A node is flushed at most every 2 s. The first guess was 5 s. Reading the status during `TestPurgesUnderRandomFaults` showed purges waiting for that pause up to three times.

### Under constant faults

`go test ./test/faults -run TestPurgesUnderRandomFaults -length 150s` makes 75 purges under traffic, with up to three faults at a time. The runs shared a busy machine, so they show only that nothing hangs. The median was
87 and 106 s before, with seeds 1 and 2, and 69, 66 and 92 s after, with seeds 1 to 3. The longest took 166 and 180 s before, and 200, 142 and 166 s after. In those runs each purge searched the whole store when it ended,
which at times swamped it. The test now searches once for all that have just ended, and seed 1 then gave 65 s and 150 s.

The guess was that shared fate caused most of that time. The status showed otherwise: one run had seven leaders in 100 s, and each begins every purge again. A purge needs 12 to 30 s under one leader. Saving progress in
the intent would rewrite an object that has the name. So one record without names says how long each purge has waited for late writes, and which nodes had flushed. The next
leader adds nothing for the gap, since the two clocks cannot be compared. In the job's test, purges now end under leaders that last 5 s each. The times above were not measured again.

## A node that cannot be recovered

Nothing records which cells a node has had. Recording it before each grant would add a write to each step of a rollout, and would not cover its disk. But a purge
needs only what is stored now. So the leader reads every object of the node's log, tails and lanes in place of each flush, and the node's host deletes its files.
A missing object has no cell. Before, three purges beside such a node had not ended after two minutes.

A review found three gaps, each shown by a test of the job. A scrub named only the nodes whose damage was known at that moment, and a failed recovery forgets it.
A new leader may learn a node's host only after that host's scrub. In both cases the purge ended with the node's files in place. And a lane whose relay died after
the second reading was awaited for good, so the log is now read again while any lane is awaited.

A fourth gap needed a change of leader while the node's host was away. A host that returns deletes the files of all its nodes that have exited, so the usual case was safe.
But a node that had only been cut off may still run, and the host refuses the scrub only if the order names it. The new leader did not know to, and the files stayed.
The fleet's record now lists such nodes beside the hosts that are away. Waiting until the returned host has no node of unknown state was the other way, but a fenced node can still look sound.

One limit stays under any design. An object that is stored but cannot be decoded may have the cell, so the purge cannot say that the cell is gone. It may also be the only
copy of acknowledged writes, so the purge cannot delete it. A record of past ranges could spare some cells even then, but not those that the node once held.

## Purges that end together

Receipts are stored one by one, and a deletion of several keys is not atomic. Cutting the leader off after each request showed that no purge is lost, but that one
could be done while another of its cell still had the name. A receipt now names the others, and a purge is done only when their intents have gone too. Blanking the
intents first would only have moved the gap. A new leader could also revive a purge whose intent it had just read, and so erase the history of the name's next user.
A node now erases nothing for a purge that has a receipt.

## Listings

| listing, by whom | grows with | now |
| --- | --- | --- |
| `lanes/`, controller | dead lanes, and 100 slots a second in each live one | by markers, in pages |
| `log/` and `tails/`, controller | live nodes' slots, and one seal for each lost node | in pages, and only when a node has departed since the last. A preview's stops at 100,000 keys or 5,000 logs |
| `purges/`, controller | purges under way. 5,000 that lingered hid all later ones | in pages. A preview has at most 8,192 in hand, and 5,000 other keys end the search |
| `nodes/`, a relay whose lane has ended | every node there has been | the first page answers its question. It used to log an error |
| one log or lane from a known slot, controller and relay | about a second of slots, or up to a checkpoint | unchanged. A look at a log that is cut short goes on from there |
| all of a deleted fleet, controller | everything | already in pages |
| `leases/`, and one range's `packs/` or `history/`, nodes | ranges, or that range's history | unchanged. Nodes have no cap. The controller reads leases by name |
| `lanes/`, `log/` and `tails/`, the janitor | as above | unchanged, and without a cap. It is the backstop for writes that land very late |
| `meta/…` and `programs/` | fleets, members, and programs that a release names | unchanged, and outside the cap |
| `relays/`, `purged/` | age | never listed |

Paging alone makes a purge end, but not at a steady cost. For the lanes:

| option | why, or why not |
| --- | --- |
| Delete old seals | Nothing proves that a relay will never wake |
| List `relays/`, and remember which lanes are sealed | One key for each dead lane instead of 64, but each new leader reads every record |
| A marker for each lane, removed when the lane is sealed | An empty lane is never sealed, since it looks like an idle one. Each dead standby would cost a request for ever |
| A bookmark in lanes that are numbered in order | The same empty lanes pin it |
| **A marker that a relay renews under a new key while it saves** | Chosen. Anyone may delete an old marker of an empty lane, however late that lands. It costs a busy lane one PUT every 5 s, beside its anchor |

At first a relay deleted a marker as soon as it had stored the next. A store of several processes is not listed at one instant, so a purge could miss both, and with them the lane. Two now stay, and a listing would have to span two renewals.

Earlier relays keep no markers. A flag that says when all hosts are new would have to be cleared when an old one returns. Instead the new lanes' IDs begin with `0`, which no earlier one does, so a listing from `lanes/1` on finds
just the earlier lanes. That part stops growing at the upgrade.

In the simulation, one look for busy lanes after 80 restarts of the relay takes 3 requests and lists 40 keys. A young fleet takes 3 and 38. Without markers it is 8 and 5,157.

On real processes, with five nodes, these are the store's LIST requests during one purge, each counted once. The lanes were made and sealed by the real code. The lost nodes were only seals, put there with no departure.

| the fleet has had | `lanes/`: before, after | `log/`: before, after |
| --- | --- | --- |
| nothing | 11, 14 | 7, 11 |
| 60 dead lanes and 4,000 lost nodes | 142, 9 | 13, 10 |
| 300 and 8,000 | never ends, 9 | never ends, 10 |

Nodes list their own logs when they flush, which is five of those in `log/` before, and ten after.

**What still grows.** The first purge under a leader, and one after a node has departed, lists `log/` up to a few times, at one request for each 1,000 nodes that the fleet has ever lost. A node that retires leaves no key.
Markers for logs were rejected: each node of each rollout would cost a PUT, and then two listings, to save one request for each thousand crashes. The janitor still lists all lanes, and reads each dead lane's record, every five minutes.

## Parts that land late

Deleting the parts that no lease names needs the catalog of every range below a split, so a sibling's damage would stall the purge. Instead the holder rewrites the parts that its own lease does not name, as the erasure does.
It finds the cells by their hashes, so the order is the same as before, and an app that has not been rebuilt just does less. Catalogs have no names or bytes.
Late packs and tails were already caught in the test's scenes, with and without a split.

## Versioning

| option | why, or why not |
| --- | --- |
| `GetBucketVersioning` | It needs a permission that the manual does not ask for |
| `x-amz-version-id` on a PUT | It does not clearly show suspended versioning, which keeps the earlier versions |
| **Store an empty object, delete it, and read `DeleteMarker` in the answer** | Chosen. S3's reference says that a deletion adds a marker if versioning is on or suspended |

It was tried only on a proxy that answers as the reference says. The refusal comes from the controller, as an error, so an earlier command line does not claim erasure either.
