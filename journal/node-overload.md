# A node that is offered more than it can serve

## The problem

A node refused new requests once its oldest had waited for 1 s. So in a lasting overload, all that it served had waited one or two seconds. In a study of 4eee515e, clients that wait
only 1 s got 8 to 15 answers a second from a node that could give 150. The target is 90% of the capacity, with a p99 of 250 ms.

A short bound at all times would meet that, and fail the main job. A handoff, a collection or a contended machine makes a backlog of some hundred milliseconds, and each refusal is a failed request.

## Options

| option | verdict |
| --- | --- |
| Serve the newest first as soon as the lobby is 100 ms long, and refuse nobody sooner. | Not built. By arithmetic, the oldest request of a stall of 0.8 s, on a node that is 70% busy, would wait 2.7 s. A rollout's slowest requests would get slower. |
| Shorten the bound at the first refusal. | Not built. A stall of just over a second would lose its whole backlog, and it now loses only a few newcomers. |
| A stack in the lobby. | Not built. Each waiter would need a channel, and [may not allocate](../internal/node/sched/gate.go). |
| **Drop the oldest, once the old rule has refused for a second without the lobby emptying.** | Chosen. The node was failing requests already. Those that stay are the newest. |

That state is a **flood**. The lobby then keeps a request for 50 ms, until none has been refused for 0.5 s. Nothing is dropped for 15 s after a gateway's held request has come, as in a failover.
A socket has one step on its way at a time, which its gateway repeats, so messages keep their order.

## Results

One node of one core had handlers that compute for about 5 ms, and a store of 20 ms. Each row is one run of 15 s. **The machine was shared, with a load of over 100 on 32 cores,** so the core's speed varied by half, and the times only show the shape.
The share served is therefore for each second of the node's own processor time, against 40 clients just before.

| | offered | served | each second's median, from the fourth | each second's p99 |
| --- | --- | --- | --- | --- |
| before | twice | 94% | 0.3 to 2.0 s | 0.9 to 2.2 s |
| | ten times | 107% | 0.5 to 2.1 s | 1.4 to 2.2 s |
| dropping the oldest | twice | | 0.13 to 0.24 s | 0.21 to 0.32 s |
| | ten times | | 0.13 to 0.28 s | 0.28 to 0.57 s |
| **and holding the lobby while the line is old** | twice | 95% | 0.12 to 0.16 s | 0.18 to 0.25 s |
| | ten times | 90% | 0.14 to 0.20 s | 0.21 to 0.38 s |

We had not counted the line behind the lobby. Its eight jobs a core suit handlers of microseconds, and with slow ones were most of the wait. The shares of the first design were over 100%, since the machine sped up, and are left out.
In virtual time, `TestAFloodedNodeServesQuicklyAndRefusesTheRestAtOnce` has 95% served, and no request over 150 ms.

**The first three seconds of an overload are as slow as before,** with waits of up to 2 s. That is the price of not refusing a backlog. A new node in a deploy has those seconds again.
One cell's own queue is still bounded at 3 s.

## Short stalls kept a flood going

An independent tester (a model) found that any refusal renewed a flood. So after one, a node at half of its capacity that stood still for 180 ms in every 400 went on refusing: 252 of 1,800 requests in virtual time, with no end.
A flood is now renewed only by refusals that have gone on for 200 ms without the lobby emptying. `TestShortStallsDoNotKeepAFloodGoing` has none refused.

In one run of real processes on half a core, twice the capacity was offered. The node served all of its capacity, with a p99 of 0.4 to 0.5 s, and refused nothing from a second after the load fell.
A deploy under that load completed in 6 s. For the ten seconds around it, 70% of the capacity was served, since both nodes shared the half core.
