# Figures of earlier builds

[The figures of 0.4.0](figures-of-0.4.0.md) give each measure once. These stood in the manual before them, and were either replaced by a newer run or not measured again.
All but the second table of failures are from builds before 0.4.0, against the targets of their time. Several numbers in a place are separate runs, and **bold** missed its target.
The store took 20 ms unless a row says otherwise. The slow store takes 100 ms with a long tail.

## Bad releases, before the comparison

Plain `sluice bench releases` tries a set that a model wrote for the gate. These ran at default settings, on machines of 8 cores.

| measure | target | measured |
| --- | --- | --- |
| bad releases stopped | | 49 of 51; the other two damage data, and have no `App.Check` |
| requests failed by a release that is bad on reads; cells locked out by a migration | none | none |
| cells reached by one that is bad on writes, messages, timers, tasks or memory | 2% | at most 2.0% |
| healthy releases stopped | none of 100 | none of 170 |
| the same, simulated (`go test ./internal/controller/judge -run Healthy -rollouts 10000 -v`) | 1 in 1,000 | 3.2, a **miss**; 2.5 of those for [an outage that began as the last cells moved](outages-without-a-witness.md) |
| rollback from the canary, 60 nodes | 2 s | 0.30 to 0.32 s |
| rollback from a finished rollout, 60 nodes | 5 s | 3.3, 3.6 and **5.1** s |

## One machine

A virtual AMD EPYC machine of 32 cores. Waits are from `one-machine --cells 30000 --steps seed,steady`, and 180 nodes from
`many-nodes --hosts 20 --cells 30000`.

| measure | target | 0.1.0 | later, before 0.4.0 |
| --- | --- | --- | --- |
| a write's p50, ms | 28 | 32.6, 32.3, 32.0 | **28.3**, 27.8, **28.1** |
| the same, slow store | 125 | 155, 158, 155 | 113, 113, 113 |
| the same, S3-like store | 51 | 46.3, 46.7, 47.2 | 34.6, 34.6, 35.0 |
| a read's p50, ms | 1 | 1.17, 0.94, 0.90 | **1.23, 1.02, 1.08** |
| a rollout over 180 nodes at `--step-width auto`, s, with a p99.9 of **300 to 319** ms | 4 | | **6.0, 5.9**, 4.0 |
| `one-core`: requests a second for a gateway and a node, best of three | 10,000 | 4,000 | **4,000** |
| `one-socket`: messages a second, 30 ms store | 2,000 | about 30 | 7,900 to 9,300 |
| `heavy`: seeding 12 GB, s | 26 to 28.5 | 43 to 59 | 27.1, 28.2, **33.1** |
| `heavy --replace-hosts`, s | 7.6 | | 3.9, 4.9 |
| `heavy --nodes 1 --cells 16000`: a rollout with 25 GB on the node, s | 0.7 to 1.4 | | 1.4, 1.1 |

The targets for `heavy` are the times of [a plain design](baseline.md), and in the last row those with small cells.
Seeding and the last row are a little slower than those, on the whole.

## Failures

The longest wait in seconds, on that machine (`sluice bench failover`, `relays` and `zone`). No request failed.

| fault | target | one machine |
| --- | --- | --- |
| a node is killed | 0.5 | 0.49, **0.53, 0.56** |
| a host is lost | 2.5 | 2.2, 2.3, 2.3 |
| a relay is killed; paused; cut off | a run that counts | 0.08; 0.10 |
| the leader is killed | a new one in 5 | 0.04, with a new one in 3.2 to 3.4 |
| 7 of 20 hosts are lost in mid-rollout, the relay's among them | 2.5 | 2.2, 2.2, 2.2, with 40 nodes |

The next table is from an earlier build of 0.4.0, with 20,000 cells, in turn with 0.3.0, and beside four clusters of `sick-store`. The machine's own host was contended during the first run of each.

| fault | target | 0.3.0 | that build |
| --- | --- | --- | --- |
| a node is killed | 0.5 | 1.06, 0.69, 0.63 | **0.66, 0.56, 0.53** |
| a host is lost | 2 | 2.45, 2.20, 2.12 | **2.41, 2.10, 2.36** |

## Sizing

`quillwell` still counted on 13 hosts and 4 gateways, or 136 cores besides the store's and the controllers'. Fewer have not been
tried.
