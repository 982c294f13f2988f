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

The first run of each also built the programs.

No node read those packs. Each giver packs its tails, and hosts fetch the new packs for their [warm copies](warm-copies.md). With 40 nodes, a rollout read 605 packs, and with `--no-warm-copies` none.
A host fetches once the heir's census shows the lease's new revision. By our reading of the code, an heir that reported after each step gave its first census before its leases had moved, and the next 10 s later,
mostly after the measurement's end. Now its first comes with a poll. Our first guess, that the rollout ended sooner and so let a round of copying in, was wrong: copies are fetched all through a rollout.

## One plan for each step, and fewer polls

With the roll call alone, full reports still grew tenfold from 45 to 180 simulated nodes, from 461 to 4,648. A build with timestamps showed what else the leader did in each step of 180 real nodes.
It took 26 full reports, nearly all of them steady polls. It made eight plans, one for each start, copy, exit and save, and each looked at every node.

So a plan now waits up to 50 ms for the step that is under way. And a node that answers roll calls is polled less often, up to a second apart, once it has had its cells for 2 s.
The nodes that have just got the release keep their pace, so the first evidence of a slow release comes no later. These are three runs each, in turn, at 2,000 requests a second:

| | roll call alone | with both |
| --- | --- | --- |
| plans; full reports, for each step | 8.1; 26 | 1.1; 16 |
| the mean step, ms | 38.7, 37.7, 36.9 | 35.5, 36.3, 36.8 |
| the leader's processor time, s | 8.4, 8.4, 7.7 | 6.3, 6.4, 6.2 |
| full reports of 45 and of 180 simulated nodes | 461 and 4,648 | 451 and 3,380 |

The two were not timed apart. The first version also delayed the plans of a rollback. Its successors then got ready in bunches, and a wide step moved four nodes of one host. Wide steps now keep every plan.

## What is left of a step

| part | ms |
| --- | --- |
| the append | 22.6 |
| telling the heir | 1.0 |
| the order's way there and back | 1.5 |
| until the roll call has left for the last host | 1.8 |
| until half of the hosts have answered | 3.0 more |
| until the last has | 4.2 more |
| the plan | 1.4 |

The last host, and not the giver's or the heir's report, ended the wait in nine steps of ten. One machine must wake 200 processes for each roll call, beside the nodes that start and exit. At full size each host wakes ten, which has not been measured.

A rollout of 60 nodes had seemed half a second slower than in 0.3.0. In turn with it, at 4,000 requests a second, the roll call took 3.5, 4.5 and 3.8 s against 3.8, 5.2 and 3.6. So that is gone, though its cause was never found.
With no watch a canary stands until it has had 20 requests. At low rates that takes from 0.2 to 3 s by chance, which hides differences of this size. Compare the phase `steps`.

At default settings, 180 nodes took 24.9, 24.4 and 23.7 s, against 26.1, 24.3 and 23.5 for 0.3.0. In the quietest pair the steps gained 0.3 s, and the rehearsal, which now has the comparison, lost 0.7.
The leader used 14.6 s there against 16.0, so it spends more during the rehearsal and the canary than on all the steps. That was not profiled.

## A rollback, and slower stores

The build d6e7f601 ran three times in turn with 0.3.0, on 180 nodes. [Figures](figures-of-0.4.0.md#180-nodes-on-one-machine) has the times. The machine grew quieter from run to run, which favours 0.4.0, since that ran second.

- A rollback has five wide steps of 336 to 541 ms. The trace puts 226 to 407 ms of each in the append, which takes 23 in a narrow step. We guess that 36 handoffs at once run short of the 32 cores. The first start and the last exit take about 1 s more.
- On the S3-like store, 179 steps took 45 to 52 ms each: 27 to 31 for the append, and 12 to 14 for reports.
- The 100 ms store has no figure. Our own limit of 65 s for the whole benchmark, seeding included, ended every run of both versions.
- On the usual store, the rollouts before those rollbacks took 10.3, 9.89 and 8.97 s, against 10.7, 11.2 and 9.62.

## The append stays

Each step waits for one append, so 180 steps cannot take under 4 s on a store of 20 ms. A giver could save its intent during earlier steps, and let the heir's first batch say where it took over.
A fencer that found an intent would then have to fence both nodes. That changes the rule against two writers, so it needs a model first. It has been neither checked nor built.

## What went wrong

The first version called the roll after every handoff and split. We took it that the gate reads only a node's storage and its faults. But a canary with too few requests is let through
if the fleet has no traffic, and traffic is counted from reports. With `watch: 0s`, no old node had reported since the deploy. The fleet seemed idle, and a release that hangs reached every cell.
`TestBadReleaseStopsAtTheCanary` showed that, while the seeds passed. The roll is now called only in a rollout that has passed its canary.

An answer has no latency in it. After the canary, evidence that a release is slow comes with the polls, 250 ms to 1 s apart. A node that had just got its cells used to give it after each step.

A rollout ends even if no roll call ever works. So `TestNodesAnswerTheirHostsRollCall` reads the leader's count, `sluice_controller_roll_call_nodes_total`.
