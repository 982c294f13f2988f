# Warm copies

## Problem

With 7 of 20 hosts cut off, takers read 5.3 GB in 200,000 requests while users waited 9 to 14 s. [Nine tries](losing-a-zone.md) at ordering those reads
ended the collapse, but their roofline was 5 s. So the reads had to leave that path.

## Choices

None of the alternatives below was built. Each was rejected on paper, for the reason given.

**Who keeps the files.** A standby node for each holder would have its indexes loaded too. But it doubles the processes and their memory, and each rollout
would have to replace it. A supervisor keeps plain files in one directory for each fleet, under the names that a node's shelf uses. Orders already name a
directory from which a node links packs, so nodes needed no change, and a program built from fa2ef7c uses the copies too.

**How a host learns of new packs.**

| option | why, or why not |
| --- | --- |
| It polls the leases | 8,192 ranges once a minute are 354 million reads a month, about $140, for copies that are a minute old. |
| Nodes send lists of packs, through the leader | No reads of leases, but about 75 kB of JSON for each node and change. A list can also be older than a purge, and the host could not tell. |
| It fetches from the holder | That takes the holder's processor, which is what a handoff's copy is paced for. |
| **Holders report each lease's revision with their loads, and the host reads a lease that has changed** | Chosen. It costs one read for each change. The store stays the only authority on what may be kept. |

A program built from fa2ef7c reports no revisions. Its ranges are copied once and checked every hour, and never count as covered.

**Where the assignment is kept.** Nowhere. Hosts answer with the ranges that they keep, and a copy stays with the host that has most of a holder's ranges. Hashing
would need no answers, but a node's name changes with each rollout, its ranges change with each rebalancing, and a hash spreads 63 nodes unevenly over 13 hosts.

**Purges.** A purge already ends only after every host that answers has scrubbed its logs, in an order that began after the erasure, and it notes the hosts
that were away. That order now deletes the copies too. So the purge's plan did not change, and a leader of the earlier build erases copies that it knows nothing of.
The host deletes every file whose range has the cell's hash, and syncs the directory. First it ends the download under way, if that has such a file, or has yet to read its
lease: the answer may be from before the erasure. A test holds back each of the two answers.

**Expiry.** Deleted rows leave a pack when it is merged, and the copy follows the lease. Three limits hold without any leader: a lease is read again each hour, a copy
whose lease could not be read goes after two, and a fleet that nobody has asked about goes after one.

**The next storm.** A host works on one range at a time. All hosts together get an eighth of the byte budget, in which a request counts as 32 KiB at least. They stop while
several nodes take in cells, and for 10 s after. A silent host keeps its copies for a minute.

**Disk.** A fixed share of the disk would be wrong on one that is nearly full, or shared. Copies fill a third of what is free without them, and are deleted above a half, so
they shrink as nodes grow.

## What they save and cost

`go test ./internal/sim -v -run LostZoneCosts -cold-zone` has 40 nodes on 20 hosts in three zones, 512 ranges of nine small packs, 2,500 requests a second and a store with a queue.
The relay's zone is cut off a third of the way through a rollout. These are the 6 s after the cut, with [the shorter fence](one-swap-after-the-lease.md) in both:

| | no copies | warm copies |
| --- | --- | --- |
| nodes' reads of packs | 1,273 | 76 |
| all requests to the store, the healthy nodes' included | 5,170 | 3,800 |
| bytes | 2.9 MB | 2.5 MB |
| longest wait for the lost cells; for the others | 2.32 s; 122 ms | 2.10 s; 116 ms |

The simulation's cells are tiny, so each pack is one request, and no cold cell needs a block. That understates what a cold recovery costs. The 76 reads are of packs that the rollout
had just added. Outside a rollout the takers read none, and `--replace-hosts` copies nothing between nodes.

On real processes, `sluice bench zone --steps seed,rollout,lose-zone --settle 1s --warmup 2s` has 40 nodes on 20 hosts, 100,000 cells and 5,000 requests a second, on one machine
of 32 cores. Seven hosts are frozen in mid-rollout, the relay's among them. No request failed. The counts are for the whole step, so they include the hosts' own reads.

| | 196784d | 6d572b1, `--no-warm-copies` | 6d572b1 |
| --- | --- | --- | --- |
| longest wait, s | 2.74, 2.66, 2.62 | 2.40 | 2.17, 2.17, 2.15 |
| other cells' p99.9, ms | 193, 66, 68 | 74 | 77, 70, 76 |
| reads of packs | 5,818, 5,489, 5,457 | 5,222 | 673, 713, 693 |
| their megabytes | 164, 154, 154 | 144 | 11, 12, 11 |

Three runs at d31ad5b, which fails over in the same way, took 2.34, 2.15 and 2.17 s. The first of those read 3,007 packs, for a reason that was not looked into. When the relay is in the zone of six
hosts the benchmark takes a seventh from another, and with it some copies, which may explain it. `heavy` and the S3-like store have not been measured.

At rest a range costs one read an hour. A rollout costs two reads for each range. A node with its share of `quillwell` writes 233 packs and as many leases in its second hour
(`go test ./examples/notes -run Upkeep -hours 2 -v`). With the hourly reads that is at most 511, or $27 a month for 180 nodes at S3's price.

## What failed

- A copy that moved for the sake of balance was first deleted at once. In the simulation a lost zone came back just as a second was cut off, and two of six takers read 34 packs
  from the store. The old copy now stays until the new one is whole.
- The first guess at that failure was that the returning hosts' old copies won a tie against the new ones. They could, and no longer do, but that was not the cause.
- In four of the first six real runs, the p99.9 of cells that had lost no node was 0.8 to 1.4 s. In the two that were traced, all those answers came from successors of takers. With nothing to restore, the
  rollout went on within 0.4 s, while the gateway was still sending the requests that it had held. They were lost cells' requests, and the benchmark now counts them so.
- Files were at first deleted only between two ranges' downloads. At a low rate one download takes hours, and for that long no copy expired or gave way on a full disk.
  The keeper now looks at the disk every 5 s during a download too, and ends one whose copy has expired or no longer fits.
- Tests that read every cell back "from the store alone" wiped only the nodes' directories. They now wipe the copies too. Three tests that count the store's reads of packs as the nodes' turn copies off. So does one that interrupts a restore.

## What is left

A rollout's new packs reach the copies 5 to 15 s late, since holders tell of them only with their loads. After `--replace-hosts` each copy is on its node's own host, so all are fetched again,
although the old host had the files a moment before. In a cluster without zones, hosts that are lost together may have each other's copies.
