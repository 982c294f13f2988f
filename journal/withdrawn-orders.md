# An order that nobody waits for

## Problem

Relayed seed 5013000 took a step on reports that were older than the last move. The call to hand over was reset at 41.2160 s. The giver's
report was made at 41.2166, some 50 µs before it closed its ranges, and showed nothing moving. The mark landed at 41.2341. The heir was killed at
41.2547, before it had reported, so the step looked void, and the next was claimed at 41.2821.

The rule was that a node is at rest if a report from after its last order shows no closed range. That fails for an order that is still in the
network, or has begun and closed nothing yet. `TestNoStepFollowsAnAbandonedHandoffOnOlderReports` has both, with no seed, and both failed.
A first version of that test only reset the call, and passed: the giver saw its caller go, and called the handoff off. The order must be late too.

## Options

| option | verdict |
| --- | --- |
| Wait for a while after a failed order. | No time is long enough: anything can pause. |
| Repeat the order until it is answered. | The step is void once its heir is dead, and the first copy may still arrive after the second. |
| A call that cancels an order. | One more round trip and one more failure, for what the next report can carry. |
| Count running orders in `Storage.Moving`, which old controllers read. | The status would say that the node does not serve ranges which it does. It also misses an order that is still on its way. |
| **The request for a report withdraws the orders, and the report counts those still running.** | Chosen. It adds no call. |

Only the last was built. An order takes its number from the counter of reports' nonces. A request that is made while the leader waits for no move
of that node says so, and that withdraws every number up to its nonce. Each report that the planner counts as current is of that kind already.
A newer leader's first call withdraws all of an older one's orders in the same way.

The count holds steps, but not repairs. A repeated recovery must be able to reach a fencer whose first is stuck, since it may bring other relays.
A node of protocol 3 ignores the number, and is judged by the old rule until its app is rebuilt.

## Checking the epoch first

Every order was read for what it does before its epoch is checked.

| to | order | found |
| --- | --- | --- |
| node | handoff | It rehearsed cells, and introduced the taker to gateways, before the engine checked. |
| node | acquire, recover | They took over the lost node's suspects first. |
| node | report | A retired node that waits for tasks answered anybody. |
| node | erase, sweep, flush, restore a range | They had no epoch at all. |
| supervisor | watch, fetch, start, kill, remove, scrub | Sound. A start checks again after fetching its program. |
| relay | | It takes no order from a controller. |

The fault was that the check lay in the engine, under methods that wrap it. It is now where calls are mounted, so no wrapper can come before it.
The calls of purges have JSON arrays for bodies, which cannot gain a field without breaking old nodes. So the epoch goes in a header, from the term's
context. That also covers any call that is added later. An operator's command passes through the leader with no epoch, since it is not the leader's decision.
