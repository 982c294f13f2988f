# A roll call by host

No step begins until every node has answered since the last one ended. The leader asked each node for a full report after each step, so its work for a rollout
grew with the square of the fleet. At full size a step took 55 to 76 ms, of which it waited 19 to 35 for reports.

## The design

After a step the leader sends each supervisor a nonce and its nodes' names. The supervisor asks each node on a Unix socket, and each works out a small answer then.
An answer can only confirm the node's last report, which must still be under 2 s old. A node that is missing, troubled or changed, or that has new failures, is asked for a report.
So is every node of 0.3.0, of a preview, or on a host that takes no roll call. The simulation's audit believes nothing of an answer but its nonce.

## What it gains

```sh
sluice bench many-nodes --hosts 20 --watch 0s --settle 0s --warmup 3s --steps seed,rollout
```

That is 180 nodes on one quiet 32-core machine. The two versions ran in turn. Every run counted. These runs were before the canary was left out, as told below.

| | full reports (c21821d) | roll call |
| --- | --- | --- |
| rollout, s | 9.91, 10.5, 10.1 | 9.82, 9.26, 9.51 |
| p99.9, ms | 58.8, 54.8, 56.5 | 58.2, 57.7, 55.4 |
| processor time of the whole run, s | 462, 386, 393 | 416, 389, 399 |
| packs read from the store | 64, 184, 38 | 3,093, 3,667, 3,632 |

The first run of each also built the programs. The last row is not explained. Warm copies resume at a round 5 s after the last move, and the measurement ends 5 s after the rollout.
A shorter rollout may bring that round inside it. A run with `--no-warm-copies` would tell.

## What it does not gain

Full reports still grow tenfold from 45 to 180 simulated nodes: 461 in 1.75 s, and 4,648 in 6.2 s. The steady polls would explain about 4,100 of the second figure, at their bound of 667 a second.
Up to 167 nodes their rate grows with the fleet, and up to 200 so does the rollout's time. Slower polls were not tried, since they would delay the evidence of a slow release.

## What went wrong

The first version called the roll after every handoff and split. We took it that the gate reads only a node's storage and its faults. But a canary with too few requests is let through
if the fleet has no traffic, and traffic is counted from reports. With `watch: 0s`, no old node had reported since the deploy. The fleet seemed idle, and a release that hangs reached every cell.
`TestBadReleaseStopsAtTheCanary` showed that, while the seeds passed. The roll is now called only in a rollout that has passed its canary.

An answer has no latency in it. After the canary, evidence that a release is slow comes with the polls, 250 ms to 1 s apart. A node that had just got its cells used to give it after each step.

A rollout ends even if no roll call ever works. So `TestNodesAnswerTheirHostsRollCall` reads the leader's count, `sluice_controller_roll_call_nodes_total`.
