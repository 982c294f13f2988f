# Losing a zone at peak traffic

## Problem

With 7 of 20 hosts cut off in mid-rollout, at 40,000 requests/s, the first release failed 1,209 requests and held others for 15.6 s.
bb1401a, with lanes and marks, did no better: 483 failed with a reset or an end of file, the longest wait was 15.6 s again, and the store
served 199,000 requests and 4.8 GB. Its events, and the simulation at 180 nodes, showed separate causes.

## The gateway (ff724e9)

The guess was that held requests had taken every descriptor. That alone resets nothing, since the gateway stops accepting first. Two faults were reproduced
with a gateway of 64 and of 256 connections:

- At its limit it closed every idle connection, 64 to make room for one, and a client that was about to reuse one lost its request.
  It now closes only the longest idle, and none that was used in the last second. If there is none, answers say `Connection: close`.
- A fleet's share was one pool, so once held requests had 16/17 of it, healthy cells got 503. Requests for a node that has answered nothing
  for 500 ms now stop at 7/8.

A share for each node, like that for each cell, was rejected on paper: 63 lost nodes that each stop at what is free leave 1/64, and the fleet's limit binds first. Evicting
the oldest request would turn a 503 into a 504, for the request that is closest to its answer.

Holding is still bounded. With 20,000 files and 5,000 sockets a gateway holds about 10,300 requests, which at this traffic over six gateways is 4.4 s. So no
request fails only if the recovery is quicker than that.

Each held range also had its lease reread four times a second, by every gateway: the run had 61,694 reads of leases beside 12,152 swaps. While the leader is followed,
four reads run at a time.

## Where the seconds went

Simulated, with a 20 ms store that never queues, and the relay's host among the seven
(`go test ./internal/sim -v -run 'SevenOf|EveryHostIs' -zone-nodes 180 -zone-depth 10`):

| | all ranges held again |
| --- | --- |
| ff724e9 | 5.3 s: given up at 3.2 s, then three waves of 22, each 0.65 s |
| with the first four changes below | 3.7 s, nearly all of it the read lease |
| f1f85e9, with all six and the shorter lease | 2.5 s; 2.2 s if the relay is spared |

1. A node whose log stood still was given 2.5 s, but one whose log grew only 1.5 s if its host was silent too. The worse case got the longer grace.
2. An eighth of the fleet was fenced at a time, because a fence is a guess. With the host silent and the log still, it is not.
3. Each fencer waited 0.5 s for the dead relay. The order now names the silent relays. At first 18 fencers then read the lane themselves,
   since both relays that they knew of were dead, so the order also brings a new choice, and the lane is read once.
4. Repairs took the rollout's spares on the lost hosts, and waited 2.5 s for them. The first fix passed over spares on late hosts but still started new ones there,
   eight every 50 ms. `TestHostsComeBackOneByOne` caught it.
5. In mid-rollout some giver is nearly always lost with its heir while its leases lag the mark. That took three recoveries in a row, each with a new node: on real machines
   the last began 13 s after the cut. The heir's fencer now fences the giver too (42085d9). If the controller had not yet heard of the mark, two rounds remain.
6. The wait that protects the first host back from a power cut also applied when 13 of 20 were up and the leader was new.

On real machines single recoveries also took 1 to 5 s, while the nodes that had finished were warming 4.6 GB. That warming slowed them is inferred, not traced.
Warming now gets an eighth of its budget while several recoveries run. It also asked for 32 packs at once before paying for any, and the store sends as soon as it is asked.

With every host's disk and processes lost, the simulation holds all ranges again 2.0 s after the hosts return.

## The read lease (1f6f264)

The plan was a faster heartbeat on lanes. It was not needed: a lease of 3 s over a heartbeat of 1 s was simply longer than a quick store calls for. The lease is now the
heartbeat, a relay's leisure and four usual appends, rounded up to 1.5, 2, 2.5 or 3 s. No node sends more. A longer lease costs one swap of the record, and a shorter one rides on the next trim.

The record must always have the longest lease that its node may be using. So a node lengthens its lease after the swap, and shortens it before: the swap may land unheard. Each half has a mutant,
as has the fencer's reading. One survived its first test by luck, because a slow read of the record showed the node its fence.

Longest simulated wait of a reader, with 3 and 6 nodes (`go test ./internal/sim -v -run HowLongRequests`):

| fault | ff724e9 | e504d21 |
| --- | --- | --- |
| a node is killed | 0.24, 0.24 s | the same |
| its host is cut off | 3.66, 4.10 s | 2.16, 2.22 s |
| only the controllers lose its host | 2.18, 2.42 s | 0.68, 0.94 s |
| only the controllers lose the node | 2.68, 2.46 s | 1.18, 0.98 s |

The last was counted as a miss, since such a node is given up after 10 s. But it serves until then, and its requests wait only for the fence.

The lease gives up no node. The shorter wait for a silent host does. Stalls of a whole host that cost it its nodes, of 20, on the quick and the slow store (`-run StallsBriefly -stall 2s`):

| stall | ff724e9 | e504d21 |
| --- | --- | --- |
| 1.4 s | 0, 0 | 0, 0 |
| 1.6 s | 0, 0 | 9, 9 |
| 2 and 2.5 s | 0, 0 | 20, 20 |
| 3 s | 7, 0 | 20, 20 |
| 3.5 s | 20, 6 | 20, 20 |

Busy is not stalled. A real cluster of 8 nodes on 4 hosts, sharing two cores with 24 spinning processes for a minute, gave up no node on the quick store or the slow one, and neither did
ff724e9 on the quick. That is one run of each, and its longest wait was 0.6 s. Hosts that swap, or that a hypervisor pauses, were not tried.

A host that stalls for 1.6 to 2.2 s now costs its cells 2.2 s, a cold start and a later move back. Every real loss is 1.5 to 1.9 s shorter, which also decides whether a gateway can hold
all its requests. So it was kept. A node that stalls alone, on a host that answers, still has 2.5 s. The other price is that a store which stops altogether stops reads after 1.5 s, not 3.

## Real processes

40 nodes on 20 hosts on one machine of 32 cores, at 5,000 requests/s, three runs of each in turn. Hosts are frozen. No request failed.
The command is `sluice bench zone --steps seed,kill-node,lose-host,lose-zone --cells 20000 --settle 1s --warmup 1s`.

| | ff724e9 | e604c4f |
| --- | --- | --- |
| longest wait, a killed node | 0.42, 0.48, 0.36 s | 0.38, 0.38, 0.38 s |
| a lost host | 4.51, 4.03, 3.93 s | 2.41, 2.20, 2.22 s |
| 7 of 20 in mid-rollout | 15.0, 15.1, 6.08 s | 3.06, 2.61, 2.85 s |
| other cells' p99.9 meanwhile | 175, 59, 69 ms | 191, 74, 184 ms |

## Zones

Hosts come first and zones break ties, in placing and in rebalancing. Equal shares for zones would overload the hosts of a small one. Sluice makes no machines, so it can only say in the status
when hosts lack the room for a zone's loss. The autoscaler keeps enough nodes for it (1f8755a). At the default aim of 60%, that matters only with two zones, or unequal ones.

## At full size it got worse

The same cut at 0ac7007, on the 37 machines, 4 s into a rollout: **15,311 requests failed, and the longest wait was 33 s**. No promise broke. The changes above
were all in it, and the simulation, whose store never queues, had promised 2.5 s. It is one run, and not quite like bb1401a's: the fleet had been through
eight releases in six minutes, so its ranges had many packs and were being compacted.

| | bb1401a | 0ac7007 |
| --- | --- | --- |
| failed | 483 | 15,311, of which 10,886 because the generator ran out of files |
| longest wait | 15.6 s | 32.8 s; 24.2 s for cells that lost no node |
| reads of packs | 54,402, 4.6 GB | 378,951, 5.4 GB |
| PUTs to nodes' own slots | 26,102 | 118,450 |
| reads of lanes | not among the nine largest | 44,167, 3.7 GB |
| packs written | 0.2 GB | 3.8 GB |

All 61 holders were given up and their recoveries ordered within about 3 s, as designed. Then the four store machines saturated, and three things fed on that:

1. **Fencers sealed the lanes of living relays**, six times. A fencer gives up on a relay that misses one probe of 400 ms, or says that its store is
   stalled, and a slow store makes every relay say so. Each fencer that gave up on both relays then read the lane itself. This is in the relays' logs.
2. **Nodes fell back to their own slots**, which multiplies PUTs by fifty just when the store is slowest.
3. **Cold cells were read a block at a time**, seven times as often as before. Many packs in a range and the smaller budget for warming would both do that. Which did is not known.

Takers that could not save in time were given up too, and their recoveries began again. Both relays had survived that cut, and the first lane was sealed 9 s after it.
So the sealing prolonged the overload. The takers' own reads began it.

## The roofline

One store machine of 4 cores, its network's tunnel included, served about 13,000 small GETs a second to 45 clients, or 400 MB/s of large ones. In the cuts below, with
hundreds of connections, the four together served 14,000 to 20,000 a second, and the slowest set the pace. A request costs them as much as 30 to 100 kB do.

| 63 lost nodes, with 2,800 ranges | requests |
| --- | --- |
| read and swap each lease, and save its tail | 8,400 |
| read the index of each pack, four to nine a range | 12,000 to 25,000 |
| a block for each cold cell: 0.6 for each of 14,000 requests a second | 8,500 for each second until the range is warm |
| warm all ranges | 4.4 GB |

Recoveries are ordered 1.6 s after the cut. At 20,000 a second the first two rows end at about 3 s, and the backlog of 26,000 blocks would be gone at 5.3 s. The oldest
request could be answered soon after 3 s, but only if the store does nothing else and no machine is slow. Fetching all ranges whole comes to about 6 s. So 5 s is at the limit of this store.

`sluice store` has no one needless cost. Its profile is flat both on one machine, at 150 µs a GET, and during a cut: the file's read is 9%, the index 9%, the signature 6% and
opening the file 6%. Most of the rest is HTTP, TLS and the kernel. It was left alone.

## Work that does not grow (6019e69, 1ba9fce)

The simulated store got a queue (0c35ece). With 40 nodes, 512 ranges of nine packs and 2,500 requests a second, each cell has the longest wait for the lost cells and for the others, in seconds:

| `go test ./internal/sim -v -run DoesNotSwamp -store-rate N` | relay spared, before | after | relay lost, before | after |
| --- | --- | --- | --- | --- |
| 4,000 a second | 4.8, 0.94 | 2.7, 0.09 | 5.0, 0.52 | 2.7, 0.27 |
| 2,000 | not recovered in 9 s | 3.4, 0.33 | 9.0, 1.4 | 3.5, 0.42 |

- **Takers share a fixed number of requests**, eight for each node of the fleet. A closed loop cannot deepen the store's queue, however slow the store gets. The log's appends never wait for it.
  A share that shrinks with the latency was rejected on paper: a busy host looks like a slow store, and the share would fall below what the requests need.
- **Compaction waits** while several nodes take over, for a minute at most. A range that has only a pack or two too many is also followed by a pause of 1 s, so a fleet's do not merge at once.
- **A pack of up to 64 KiB is fetched whole** with its index, and indexes are read during the fence.
- **A fencer times the store itself** before it gives up on a relay, and a relay calls itself stalled only if no slot at all lands. On a store of 1.5 s, two fencers had a lane read three times, and now once.
- **A fencer follows a new choice of relays.** The queue's test found this: hosts are found silent one by one, so the first orders named two dead relays, and each of those fencers read the lane.
- **Paces notice a slower store in three samples**, and four hedges at most are under way. When the store slowed from 20 to 300 ms, a node and its relays made 376 PUTs in 5 s where they had made 100, and now make 71.
- **A repeated order waits for the first**, and an empty node that cannot save gets 10 s while most nodes are in the same trouble.

Nodes can still fall back to their own slots. They did for a second or two in most cuts, at up to 7,000 PUTs a second, and then went back by themselves.

## Nine cuts at full size

All were on the same 37 machines: 56 to 63 nodes, 3 to 12 s into a rollout, after three to twelve earlier ones. The fleet was seeded afresh for the third, and later changes were applied to that
build. No promise broke, no lane of a relay within reach was sealed, and no taker was given up. The command is `sluice bench quillwell --existing --steps rollout --faults --hold 15s`.

| build | failed | longest wait, s | other cells' p99.9, ms | sent late by the generator, p99.9, ms |
| --- | --- | --- | --- | --- |
| 0ac7007, above | 15,311 | 32.8 | | |
| 0c35ece | 0, 0 | 10.1, 8.9 | 547, 435 | 161, 27 |
| warming waits for held requests (69d2d18); a share of six | **16** | 8.2 | 1,386 | 64 |
| held requests go oldest first (02aa786); a share of four | 0 | 9.6 | 2,027 | 31 |
| **a share of eight (45c68cd), which was kept** | 0, 0 | 6.9, 9.0 | 808, 1,017 | 769, 911 |
| cold reads ranked by their requests' age; the second cut took the relay | 0, 0 | 7.9, 9.7 | 426, 2,764 | 90, 2,737 |
| the same, with a cell's jobs sharing their rank (813d42c) | 0 | 9.7 | 2,309 | 2,263 |

**The collapse is gone, but 5 s and 250 ms are both missed.** The machines also grew noisier: steady traffic's p99.9 went from 70 to between 145 and 340 ms, and a wait includes the generator's
lateness. One or two runs a row cannot rank the rows. What the store's counters did show, each half second:

- Takers began to serve 3.3 to 4.6 s after the cut, and the backlog took about 4 s more, with the store saturated throughout.
- At first warming took 400 MB/s meanwhile. It now waits until no request has queued for 0.5 s, or for 10 s at most.
- **A smaller share was a wrong guess.** It was meant to spare healthy cells. But the store served fewer requests, takers began later, and the gateways filled up, which delays every cell. The 16 failures were that.
- **Ranking reads was another**, or its gain was below the noise, and it was taken out (b597320).
- **Sending the oldest first had a bug in every run that had it.** A socket's long poll counted as the oldest held request, so nearly all the others waited the longest delay, in no order: 1 s, or 0.5 s
  where reads were ranked. A review found that afterwards (19ffeb6), and nothing has been measured since. So the last four rows are probably too high, and the order's gain is unknown.
- In three cuts a giver was lost with an heir whose mark the controller had not heard of. Those ranges need a second recovery, which ended 5.5 to 6.1 s after the cut.

[Warm copies](warm-copies.md) and [the use of the wait](one-swap-after-the-lease.md) came next. What was left to try at this point: the store is idle for the first 1.6 s, in which a replacement could read its indexes if it were started on suspicion. A share for each store process would keep a slow one from holding
all the places. More store machines should help in proportion, and neither they nor S3 have been tried.

## The other failures, at full size

These ran once or three times on the same machines, with reads ranked.

| fault | target, s | measured | of which |
| --- | --- | --- | --- |
| a node is killed | 0.5 | 1.29, 1.14, 1.27; none failed | its ranges were served after 0.5 to 0.7 s. The rest fits the 0.5 s of the bug above |
| a host is cut off | 2.5 | 4.8; none failed | eight nodes' ranges were served after 2.4 s. The ninth's fence took 1.25 s, for a reason that was not found |
| every host is lost with its disk | 10 | all ranges held after 18 s; 26,727 requests failed, and the longest wait was 45 s | half were held after 8 s. The other half's recoveries then competed with the first half's cold reads |

With every cell cold, requests need 24,000 reads a second, which is more than this store has. The fleet served badly until warming ended, about 40 s after the hosts' return.
