# 0.6.0 at full size, in turn with 0.5.0

## The questions

One machine cannot answer these, since it has neither the cores for the traffic nor a network between the hosts.

1. Earlier runs timed the two versions on different machines, or one after the other. In turn on the same 37 machines, how do their rollouts, rollbacks and lost zones compare, and what does a request cost in each?
2. Can a full-size cluster of 0.5.0 be upgraded under traffic with no failed request, and does every cell then read back?
3. With the new rules for [emptying slow hosts](slow-hosts.md), do 30 million cells roll out and back without that delay, this time with their 300,000 sockets?

## On 37 machines

Two clusters shared the machines, one of 4eee515e and one of 3b2c0444, and took the traffic in turn. The idle one still ran its nodes. One build of the benchmark drove both.
It cannot reach the previews of 0.5.0, so **only the newer cluster had the 300 previews.** It all took 156 core-hours.

**The machines were as contended as the target's.** In the six main runs, other tenants took a median 8 to 16% of a host's time, 35 to 65% of the worst host's, and 20 to 46% of the worst gateway's.

| | 4eee515e | 3b2c0444 |
| --- | --- | --- |
| time taken from the worst host, % | 35, 52, 63 | 53, 65, 60 |
| a rollout, s | 32.0, 42.0, 39.7 | 25.7, 25.2, 25.9 |
| its p99.9 (just before), ms | 205 (316), 266 (1,643), 623 (746) | 675 (168), 587 (243), 1,147 (269) |
| its longest wait, s | 0.75, 0.75, 2.6 | 2.8, 1.7, 4.1 |
| its store requests, for each node | 201, 220, 259 | 51, 86, 60 |
| a rollback, s | 13.5, 7.03, 5.54 | 5.47, 13.3, 9.51 |
| its p99.9, ms | 611, 800, 958 | 1,205, 2,792, 746 |
| its longest wait, s | 1.6, 1.9, 1.8 | 2.3, 6.4, 2.4 |
| its failed requests | 0, 0, 0 | 0, **632,** 0 |
| its store requests, for each node | 187, 193, 198 | 38, 40, 30 |
| with no watch, s; p99.9, ms | 29.8, 31.3; 251, 542 | 9.67, 6.58; 1,763, 186 |
| a lost zone: the longest wait, s | 5.75, 4.81 | 7.10, 11.0, 6.20 |
| other cells' p99.9, s | 1.85, 0.96 | 1.47, 1.78, 1.91 |

**Rollouts are a third shorter and ask a quarter as much of the store, but users wait longer in them. Rollbacks are no faster, and a lost zone is slower.** None of our rollouts with a watch counts, and no rollback does.
[Milder machines](where-the-time-goes-with-loans.md) had given 19 s and 3.8 s.

1. **The worst host sets the pace.** In the bad rollback, the two slowest steps moved nodes on the host that lost 65%. Catching up took 1.2 s in each, and the new node then needed 3 s to report.
   Paced steps give such a host its nine starts and moves within seconds, where 0.5.0 spread them over half a minute. That is our reading, and we did not time a slower pace for it.
2. **Its nodes probably made the 632 refusals,** which all said that requests were waiting for the processor. A node queues for 5 s, and not 1, only if the leader expects to empty its host. This host had been emptied ten minutes before.
   Since 4ed6d641 the leader also says so while a rollout is moving. The cost is that a flood on a starved host is then queued too. The waits stay, and this has not run on those machines.
3. **A lost zone's time is in the takeovers.** In the worst run, recoveries were ordered about 2 s after the hosts stopped, and the last range was served 8 s later. Takers read 2.2 GB of cells.
   We did not wait for warm copies between runs, in either version, and did not find why ours is slower.
4. **Hosts were emptied less, but not never.** While both clusters were seeded, each emptied four to six hosts. Afterwards 0.5.0 emptied three more in the next five minutes, for waits of 33 ms, and ours none.
5. **A request costs what it did in 0.4.0:** 758 and 748 µs. The bill was $4,445 and $3,646, against $3,365 then. Both were taken within minutes of a rollout. In the second, lanes were $1,300, nodes' own logs $930, listing `meta/` $410, and nodes' records $320.
   The one such run of 4eee515e gave no cost: 175,552 requests failed, nearly all unsent or without a connection, and we did not trace that.

**The upgrade worked.** Every role of the older cluster was restarted in the manual's order within 106 s, under 40,000 requests a second without sockets. No request failed, p99.9 was 363 ms, and the longest wait 1.2 s.
A rollout then replaced its apps in 23.3 s. Every cell of both clusters read back, and no promise broke in 75 million requests.

### What went wrong in the measuring

- The zone's hosts were stopped with `SIGSTOP` for 15 s, and then killed, when 44 to 46% of the cells had moved in the first run. The steps are now too quick for a person to cut in time, so each host watched the leader's metrics.
- The step `lose-zone` then never saw the fault, probably because the hosts had gone before it listed them. The other runs used `rollout --faults`.
- That step's traffic went on during the next run of 4eee515e, which so had twice the load on its machines. We left that run out: it failed 822 requests.

## Thirty million cells

This was 4ed6d641, on 138 machines [as before](a-thousand-nodes.md), and took 326 core-hours. During the rollout, other tenants took a median 17% of a host's time and 55% of the worst host's. That is more than last time.
The seeding took 14 minutes and not 9, which left no time to read the cells back.

**The answer to the third question is no.** The sockets opened, but 150 s after the deploy under 1% of the cells had moved, and we stopped it. So there are no figures for waits or failures, and there was no rollback.

| seconds after the deploy | what happened |
| --- | --- |
| 19 | A host that kept standing still was to be emptied. Half of its requests waited over 262 ms, against 33 elsewhere. A handoff from the old nodes ran into its time limit, and another at 63 s. |
| 58 | Its cells were still leaving. The gate then waited for their restores. Only a fifth of the cells had a current warm copy. |
| 89 | The canary got its cells, and passed at 101 s. |
| 107 | A second host fell silent, and two of its nodes were recovered. |
| 114 | That host was to be emptied too, and the gate again waited for restores. |

The new rules did keep other slow hosts, as the status said. Both of these hosts probably fell under the exception for one that closes the gate for 3 s. Six hosts were also emptied during the seeding, five of them in its first minutes, while they held little.

**We had guessed that needless emptying was the whole fault. It is also that any emptying stops the rollout for about a minute,** and among 60 such hosts one stalls about that often. So SERVE87 is open again, in that form.
What is left of [the three options](a-thousand-nodes.md) is the last: let steps pass nodes that are being emptied or restored. It changes the gate, and we did not begin it.

## On one machine

These ran in turn on a virtual AMD EPYC machine of 32 cores, with [the manual's commands](../docs/figures.md). No request failed.

| | 4eee515e | 0.6.0 |
| --- | --- | --- |
| 180 nodes: a rollout, s | 23.4, 23.2, 23.4 | 15.2, 15.2, 15.2 |
| a rollback, s; its p99.9, ms | 3.83, 3.45, 3.44; 800, 581, 675 | 1.74, 1.90, 1.70; 170, 207, 109 |
| the same on the S3-like store: a rollout, s | 25.2, 25.7, 25.0 | 25.7, 15.8, 15.6 |
| a rollback, s; its p99.9, ms | 6.05, 7.82, 6.96; 1,595, 3,410, 1,710 | 2.55, 2.25, 2.01; 277, 188, 188 |
| `storm`: a rollout, s | had not ended when the run was stopped after 130 s, all three times | 7.16, 6.83, 7.05 |
| the longest wait when a node is killed, s | 1.05, 1.06, 1.00 | 0.83, 0.71, 0.91 |
| the same when a host is lost, s | 2.21, 2.23, 2.38 | 2.33, 2.17, 2.29 |
| `cost --cells 100000`: a request, µs | 970, 947, 800 | 1,005, 1,007, 763 |
| `one-machine --cells 10000`: a request, µs | 547, 552, 552 | 575, 580, 533 |

The last four rows ran at once on separate cores, while the machine waited for up to a fifth of its time, so they cannot show a change of a twentieth. We do not know why one S3-like rollout took 10 s longer, since its phases were not kept.
Of the 15.2 s, the watch is 10.1, the rehearsal 3.0, the upload and the first start 0.85, the steps 0.9 and the last exit 0.2.
