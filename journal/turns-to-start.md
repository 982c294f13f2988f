# Fleets take turns to start nodes

Repairs and previews have since been given [turns too](one-allowance-for-starts.md).

Deploying 25 fleets at once, on busy cores, once stalled a whole cluster for three minutes. Each fleet's surge bounded its own starts, and nothing bounded
their sum. The stall itself was not reproduced, so that the starts caused it is an inference. Rehearsals and copies of 25 fleets still add up.

The limit must not slow one fleet's rollout, or any repair.

| option | why not |
| --- | --- |
| A limit for the cluster | Starts compete for a host's cores, and a number that suits 3 hosts does not suit 100. |
| A queue in the supervisor | Older supervisors lack it, the wait would count towards `readyTimeout`, and a repair would need a new field to pass. |
| A limit on all of a host's starts | One fleet may start 9 nodes on a host at once, and would be slowed. |
| That limit, but only while another fleet is starting too | One preview that wakes would then slow a large rollout. |

Chosen: a start waits while *other* fleets have as many nodes starting on its host as half of the cores, or two. The leader already tracked those, to debit memory.
The planner applies the rule so that the status can say why, and the host table applies it again under its lock, since fleets plan side by side.

A node that never becomes ready would hold its turn for `readyTimeout`, so a start counts for 5 s at most. Repairs, rollbacks, their trials, the successors of a
broken release and waking previews never wait. A new fleet's first nodes do, although the planner treats them as a repair: nobody is waiting for them yet.

In the simulation, 25 fleets of two nodes on a host of eight cores now have at most 5 nodes starting at once, and a fleet of eight alone still starts all together.
