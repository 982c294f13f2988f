# A default step that widens

## Problem

With 1,000 nodes [a rollout took 200 steps of about 250 ms](full-size-of-0.4.0.md), after 17.8 s of other phases. The target is 30 s.
The default was already a share of the fleet, and worked as designed: 0.5% makes about 200 steps at any large size. The design had assumed that a step takes 60 ms at any size too.
On those machines, steps of 50 nodes took no longer than steps of 5. At 180 nodes, [we had found no way](a-leader-of-1000-nodes.md) to 23 s with one node a step.

## Options

| default | why, or why not |
| --- | --- |
| a fixed 2.5% | Not built. A release that is in doubt, or has had no traffic, would get cells five times as fast. |
| `auto` | Its 18 nodes of 180 [have often missed the limit on waits](wide-steps.md) at full size. |
| `0.5%..2.5%` | Steps begin as before, and widen by the rule of `auto`: to no more nodes than have moved, nor than there have been multiples of `minRequests`. In doubt they fall back to 0.5%. |

2.5% is about the least that fits: 43 steps of 250 ms and those 17.8 s make 28.6 s. **That is arithmetic, and no run.** The gate and the roll call are unchanged, so every node still answers between any two steps.

## In simulation

Processors cost nothing there, so a step takes 33 to 52 ms, and the real 250 ms are not reproduced. Each figure is one run. The steps are those after the canary, at default settings.

```sh
go test ./internal/sim -v -run 'MeasureSteps$/(plain|default|narrow)' -step-nodes 1000
```

| nodes | widest step | steps, before; after | default settings, s | no watch, s |
| --- | --- | --- | --- | --- |
| 100 | 2 | 99; 50 | 18.7; 17.3 | 3.59; 2.33 |
| 180 | 4 | 179; 46 | 21.3; 17.4 | 6.22; 2.31 |
| 400 | 10 | 200; 42 | 23.2; 17.4 | 8.17; 2.26 |
| 1,000 | 25 | 200; 43 | 24.4; 17.7 | 9.22; 2.49 |

## With 180 real nodes on one machine

The two defaults ran in turn, on 32 cores that did nothing else. No request failed, and all waits were within the limits.

```sh
sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 3s --steps seed,rollout --watch 10s   # and --watch 0s
```

| | target | `0.5%` | `0.5%..2.5%` |
| --- | --- | --- | --- |
| default settings, s | 23 | 24.1, 23.8, 23.9 | 20.4, 20.0, 19.9 |
| p99.9, ms | 250 | 155, 59, 66 | 218, 146, 118 |
| longest wait, ms | 2,000 | 250, 86, 93 | 280, 198, 176 |
| the mean step, ms | | 38, 40, 39 | 83, 74, 68 |
| no watch, s | 8 | 10.3, 9.68, 9.04 | 7.01, 6.08, 5.17 |
| p99.9, ms | 250 | 104, 70, 63 | 171, 149, 171 |
| longest wait, ms | 2,000 | 133, 149, 85 | 219, 179, 206 |
| the leader's processor time, s | | 6.59, 6.39, 6.28 | 4.62, 4.09, 3.59 |

## What it costs

- **The tail of waits more than doubles.** The gain is from fewer steps, and each is slower: its append takes 39 to 55 ms in place of 23. Probably that is because nodes start and exit twice as fast on the same 32 cores. It was not traced.
  The targets were set for one node a step, and at that width they are still missed.
- **A release that turns bad after its canary can get more cells.** One that began to fail every request at a fifth of the cells gained 2.7% of them before it was stopped, in place of 0.4%, with 180 simulated nodes. That is about one step in each case.
  With 1,000 it happened to gain no step under either default. `-run TurnsBad -step-nodes 180` shows it. A fault that takes seconds to show was not tried: it can now reach every cell first, where it used to reach a part. A stage bounds that.

Nothing has run with this default on many machines.

## Decision

It was built in 35340b76, where the commands above run, and then taken out. The default stayed `0.5%`, until [paced steps](paced-steps.md).

Four seconds of a rollout that nobody notices are worth less than what they cost here. At full size p99.9 is already about 100 ms, so a tail that more than doubles would lie near the limit of 250, and no run could show on which side.
Nor should a default give a bad release more cells in order to meet a target for time. An operator who wants that trade can write `step: 2.5%` or `auto`. So the targets of 23, 8 and 30 s stay missed.

## Greetings

With 1,000 nodes, each gateway makes a TLS handshake each second with each of 250 waiting successors. That is unchanged, though a shorter rollout makes fewer in all.
A slower pace would let a step go by older evidence. Greeting only some successors could stall a step that needs another. Neither was built.

The leader's check of the outcomes read the clock for each node and gateway, and now reads it once for all nodes. That was not timed on a quiet machine.
