# A check of sick and heavy fleets

An independent tester (a model), who wrote none of the code, recorded what clients sent and got while disks, hosts and the store failed, and checked the record against the manual.
Each store, controller, gateway and host had a network namespace of its own, on one machine whose load reached 220, so no timing here is a figure.
No run lost a write or gave a wrong answer. One broke a promise that requests are answered.

## What was promised

| subject | promise |
| --- | --- |
| always | No acknowledged write is lost, no cell has two writers, and none goes back a release. A 503 takes no effect, and no write takes effect twice. |
| reads | A request that `App.ReadOnly` names sees one commit. That has every write that was answered before it came, and none that is later undone or lost. If it writes, it gets 500. |
| memos | A value of `sluice.Memo` goes when its transaction is undone, or its cell moves or is restored. Readers never get the writer's. |
| disk | Local files are only copies. A tiny or full disk, and files that are damaged or gone, cost only reads from the store. |
| large cells | A cell may span packs, and is merged while it is written. A transaction follows its cell through a split. An overloaded node gives cells away without a copy. |
| purge | When it returns, the cell's bytes and name are gone from the store and every reachable host. |
| slow store | No read is stale, however far its lease has stretched. At 1 to 5 s a call, every request is answered, and no node or leader is replaced. |
| slow host | It is named and emptied, and no cell's release changes by that. |
| sockets | A socket stays open through rollouts and crashes. It gets each of its messages once, in order, and nobody else's. A clean close means that the client's are saved, at up to 32 MiB each. |

## The method

Each write adds to a hash chain in its cell, replaces values whose checksums add up to one row, and changes a memo. Some writes then fail on purpose.
A read compares the chain's head, the memo, the sum and the values, with a sleep of up to 4 s in between. Writes also send broadcasts and direct messages, subscribe sockets and close them.
The app notes every run of a writing handler in a file, saved or not. So the checker knows exactly what each socket is owed.

Meanwhile an operator deploys, rolls back, drains, resizes, restores, deletes, exports and purges. As each purge returns, every host's files are searched for its cell, also deleted files that are still open.
At the end the store is searched too. Then every process is killed and every copy wiped, and all cells are read from the store alone.

## The runs

The builds were 6915877c, e980d5d3, f921b645 and 2fa957a5. Each number is one run. Only the last runs of `tiny`, `lapse` and `sick` were on the last build.

| run | faults and load | requests |
| --- | --- | --- |
| damage | Copies of packs, warm ones too, are flipped, zeroed, cut, shifted, swapped, emptied or deleted every 2 s, on disks of 16 MiB. No request may fail. | 24,627; 25,036 |
| full | One to all of the hosts' file systems are full, with kills and damage. | 25,207; 25,099 |
| tiny | Disks of 1 MiB for about 170 MB, with kills, damage, slow hosts and a slow or absent store. | 25,784; 23,298; 23,827 |
| huge | A cell of 1.4 GB on disks of 256 MiB, with kills and damage. | 24,792, **failed**; 25,215 |
| leases | A host and a gateway are cut off or paused, while the store's latency jumps up or down. | 45,324; 40,250; 44,875 |
| lapse | The worst case of that: the lease has stretched, and the store becomes quick for all but that host. | 28,572; 28,945 |
| steady | Calls of 1, 2 or 5 s, which begin and end suddenly. No request may fail. | 19,642, **failed** |
| sick | Hosts that stutter or lose packets, with kills, cuts and a slow store. | 34,439; 34,818; 35,938 |
| crowds | About 200 sockets on four cells, with slow readers, restores, deletes, kills and a slow store. | 13,847; 14,110 |
| tight | Audiences and long broadcasts on gateways with 128 MiB. | 8,307 |
| flood | Overload that moves from cell to cell, with kills and 18 purges. | 41,449 |
| splits | Busy cells whose hashes share 16 bits, with long handlers and large commits. | 25,974; 63,484 |
| [the earlier check's](check-of-0.4.0.md) mixed work | Mail, timers, tasks, keys, streams, backups and a preview, now with reads on snapshots. The last run had crowds. | 34,991; 13,046; 29,171; 12,965; 11,865 |

The first run of `splits` overloaded no node, so nothing split. The second had 9 rounds of splits, all after its faults had ended. Nearly half of its requests were refused for overload, as allowed.

The first run of `huge` failed by the test's fault. Its last read scanned all 1.4 GB twice in one request, from the store, and got 503 after `limits.handler`, as it should.
That read was replaced by an export, on which the same checks are made. The load, the faults and the seed stayed the same.

## What was found

1. **On a store that takes 5 s, a large write has its cell's other requests refused.** Two writes of 2.4 MB held their cells for 18 and 23 s, and 149 requests got 503 after waiting 10 s.
   The manual says that every request is answered, and that a write takes one or two calls' time. By reading: a large commit uploads, checks the log, takes the range's turn and swaps the lease,
   one after another and all in the cell's turn, and a request's wait for that turn does not stretch with the store. [It has since been mended](holding-requests.md).
2. **On a full disk, `cell export` fails,** even for a small cell, and cells are not shrunk. Both write a spool file on the node. The error names the cause. Requests, restores and purges went on. [That has been mended too](spools.md).
3. **A sound release got the verdict `refusals`** when a flood of costlier requests to the same route began as its rollout ended. The verdict said that "overloaded nodes refuse 0% of their requests".
4. Nodes logged 340 to 420 warnings of a `bad certificate` in each of three runs. The callers looked at were gateways, probably still dialling an ended node whose port had been reused.

## Does the checker find errors?

It found all 22 errors that were planted in a record, in each of two records. Sluice was also built with one safeguard taken out at a time:

| taken out | what the checker found |
| --- | --- |
| A snapshot's answer waits for the commits that it shows. | 2 writes shown and then lost, 8 applied twice, 2 stale reads |
| A commit changes no block that a snapshot has. | 70 torn states |
| A memo goes with an undone transaction. | 230 torn states |
| Local files are verified. | 27 torn states, and 10,931 failed requests |
| A crowd's direct message reaches no other socket. | 162 sockets with wrong messages |
| A purge drops the node's old copies. | 16 sightings of a purged cell |
| A read lease ends on time, and not 8 s late. | 18 stale reads |
| A successor waits for a stretched lease. | 4 stale reads |

Three were missed at first. The memo has two guards, and only one had been taken out. The two about leases were missed by `leases`, whose passes therefore say little about staleness.
The first guess was that unsaved writes through the cut-off gateway held up the reads that would have been stale. So each cell's writes now go through one gateway, but that alone found nothing.
The record then showed that only about one fault in nine had a successor serving while the old holder was reachable and could not learn of its fence. `lapse` aims at just that, and found both.

## Not tried

TypeScript, a disk that hangs or fails with errors, cells of over 1.4 GB, splits during faults, audiences of thousands, wrong clocks together with a slow store, and an upgrade from 0.3.0. The roll call by host had not been merged.
