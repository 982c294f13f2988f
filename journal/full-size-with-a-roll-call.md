# Full size with the roll call and the comparison

## The questions

One machine of 32 cores cannot carry `quillwell`'s 40,000 requests a second, and has no network between its hosts. So two questions need its 37 machines.

1. With the roll call by host and the comparison, how long does a rollout take, does it count, and where does a step's time go?
   The targets are 8 s with no watch and 23 s at default settings. 7275b43 took 11 to 15 s, and 27 to 31 s.
2. Seven of 20 hosts, the relay's among them, are cut off in mid-rollout. What are the longest wait and other cells' p99.9? The targets are 2.5 s and 250 ms,
   and 7275b43 gave 5.2 s and 1.8 s. What does each part of [the recovery's timeline](a-timeline-of-a-failover.md) take, and what is the load generator's share?

## The runs

The machines were virtual AMD EPYCs, with round trips of about 2 ms through tunnels that use their own cores. Such machines differ in speed by up to a factor of two. The hosts were in three zones,
and a process could have 20,000 files open. Clients used HTTPS, and the store took 20 ms. It all took 129 core-hours, on 8 January 2027.

```sh
bench() { sluice bench quillwell --existing --programs bin --workers "$workers" --gateway-ca cert.pem "$@"; }
bench --steps seed
for i in 1 2 3; do bench --steps rollout; bench --steps rollout --watch 10s; done
bench --steps rollback
bench --steps steady --hold 35s
bench --steps lose-zone    # three times, each with nine nodes on every host
bench --steps read-back
```

38999021 ran first. No request failed, the checker found no broken promise in 24 million requests, and every cell read back.
The machines were then emptied, and 7275b43 was seeded on them with the same load generator. It ran the six rollouts, `steady` and one lost zone, and failed no request either.

So the two builds did not run in turn. 7275b43 was slower here than on other machines, and grew slower from run to run, for a reason that was not traced.
Its appends and its steady waits were no slower than the newer build's, which speaks against the machines having slowed.

## Rollouts

Both targets are missed by 2 to 3.5 s. All six runs of 38999021 count, and each is faster than any like it of 7275b43.

| | 38999021 | 7275b43 |
| --- | --- | --- |
| no watch, s | 11.4, 10.6, 10.3 | 16.1, 16.9, 23.9 |
| their p99.9, ms | 118, 87, 99 | 99, 256, 103 |
| their longest wait, ms | 281, 262, 260 | 441, 701, 464 |
| the leader's processor time, s | 8.9, 8.4, 8.3 | 12.1, 13.0, 16.3 |
| default settings, s | 25.1, 26.5, 26.2 | 33.9, 35.0, 44.1 |
| their p99.9, ms | 97, 104, 110 | 148, 136, 107 |
| their longest wait, ms | 207, 271, 238 | 510, 292, 307 |
| the leader's processor time, s | 18.2, 18.4, 19.2 | 21.1, 21.6, 26.8 |
| the rehearsal, s | 5.36, 5.47, 5.58 | 5.14, 5.24, 5.23 |

With no watch, the 179 steps took 8.8 to 9.4 s. The rest took 1.5 to 2.0 s: about 0.45 for the upload, 0.55 to 0.8 for the first start, 0.15 for the canary and 0.25 to 0.45 for the last exit.
This is the mean step, in ms, as the range of each build's six runs:

| part | 38999021 | 7275b43 |
| --- | --- | --- |
| the whole step | 46 to 54 | 81 to 153 |
| `append` | 24.4 to 27.5 | 24.6 to 25.2 |
| `reports` | 13.2 to 15.9 | 18.3 to 20.4 |
| `fresh_evidence` | 0.4 to 2.8 | 28.8 to 94.3 |
| `order` | 4.0 to 5.8 | 4.3 to 6.3 |
| `inherit` | 1.5 to 2.0 | 1.7 to 2.8 |
| `planning` | 1.2 to 1.6 | 1.0 to 1.3 |

So nearly all of the gain is in `fresh_evidence`. `reports` is still seven round trips long, and comes to 2.4 to 2.8 s of each rollout, which is about the whole miss.
The guess was that [the 9 ms of one machine](roll-call.md#what-is-left-of-a-step) would shrink once each host woke only ten processes. It grew.
An 8 s rollout needs a step of 36 ms, and the other parts take 33 to 39. So a faster roll call alone will hardly reach it.

The roll calls themselves worked: the leader counted 319,920 nodes present and 132 missing. A seventh rollout was profiled, and took 11.0 s. The leader used 0.65 of its four cores in it.
Full reports took 21% of that, the passes that plan 12%, new TLS connections 6% and roll calls 4%. Which answer ends the wait for `reports` was not traced.

A rollback from a finished rollout took 3.83 s in one run, against 3 s. It did not count, since p99.9 was 587 ms. Its six steps took 1.48 s, and 1.5 s lay outside the trace's phases.

A request cost 751 µs: 542 in nodes, 184 in gateways and 25 in the relay. At 7275b43 it cost 716: 507, 190 and 19. Each is one run.

## Losing a zone

Both targets are missed, and users gain nothing that these runs can show. Over 99% of the cells had a warm copy. The cut came within 0.8 s of when a third of the nodes had rolled.
The timeline counts seconds from the first request that was held for long. It gives the median node, and the last in brackets.

| | first | second | third | 7275b43 |
| --- | --- | --- | --- | --- |
| replacement started | 1.33 (2.13) | 1.59 (2.07) | 1.20 (2.07) | 1.46 (1.46) |
| recovery ordered | 1.84 (2.62) | 2.07 (2.57) | 1.73 (2.56) | 1.98 (1.98) |
| lanes closed | 2.08 (2.87) | 2.19 (2.76) | 1.99 (2.89) | |
| log read | 2.25 (3.01) | 2.35 (2.92) | 2.11 (2.99) | 3.19 (3.48) |
| read lease over | 2.29 (3.04) | 2.49 (3.04) | 2.16 (3.04) | |
| all ranges served | 2.55 (3.86) | 2.64 (3.14) | 2.35 (3.14) | |
| longest wait | 4.94 | 4.62 | 3.96 | 4.65 |
| other cells' p99.9 | 2.38 | 2.29 | 2.48 | 2.38 |
| the same, once on a connection | 0.89 | 1.02 | 0.84 | 0.99 |
| the generator's own lateness, p99.9 | 0.92 | 0.94 | 0.96 | 1.37 |
| new connections | 46,066 | 34,798 | 40,879 | 54,688 |
| the longest time to make one | 2.00 | 1.80 | 2.10 | 2.28 |

- **Reading ahead works.** The median taker had read its log 0.3 to 0.4 s after the order, where 7275b43 needed 1.2 s.
- **The orders are now spread over about 0.9 s.** 7275b43 gave them all at once. The last now comes after the target's 2.5 s, which uses up most of the gain. Why they are spread was not traced.
- **The longest wait ends 0.8 to 1.5 s after the last range is served,** if it began with the cut. Clients open some 40,000 connections meanwhile.
- **Other cells' waits are not only the generator's.** Once on a connection they still wait 0.9 s, against 250 ms. The rest is the generator's lateness and the time to connect,
  and that includes the gateway's side of each handshake. So it is only an upper bound on the generator's share.

In the second and third runs, each machine's processors were sampled. These are means over a role, in per cent, for the busiest half second and from just before the cut:

| | load machines | gateways | stores | the new relay's host | other hosts |
| --- | --- | --- | --- | --- | --- |
| before | 51, 49 | 48, 45 | 32, 44 | 36, 29 | 44, 33 |
| at most | 84, 86 | 64, 58 | 71, 70 | 94, 82 | 78, 68 |

Gateways had processors to spare while connections took up to 2 s. Their [limit on handshakes](a-timeline-of-a-failover.md#the-changes) is a suspect, and so are the load machines. Neither was tested.

## What else showed

- **A false alarm of damage.** Each time that the zone came back, four to six of its nodes logged "stored data is damaged", for a catalog of history that was missing. All 14 had been recovered over 22 s before.
  By our reading of the code, each was compacting under its old lease, whose catalog the new holder had replaced. No serving node logged that. The history of those ranges was not read back.
  `TestAFencedNodeTakesNoReplacedCatalogForDamage` later bore that reading out. Only reads of cells had checked for a fence before they reported damage, and now every sighting does.
- **Slow first seconds after the zone's return.** Before the second and third cuts, the warm-up's p99.9 was 3.0 and 2.5 s. In the ten other warm-ups it was under 0.1 s.
  The zone had come back and been filled again without traffic. The cause was not traced.
