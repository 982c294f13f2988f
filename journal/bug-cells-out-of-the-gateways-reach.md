# Cells were moved to, and left on, a host that gateways cannot reach

**Found by** two independent testers, of scaling and of known issues (models), at 870be305.

## How it showed

An empty host joined while a firewall kept the gateways from it. Balancing moved a quarter of the cells there, and they got 503. Cells on such a host stayed until an operator drained it.

## Cause

Only the nodes of a release that was rolling out were introduced to the gateways, and a gateway's complaint only held rollouts.

## Fix

Every empty node is introduced, and every step waits until the gateways have reached its target. While a gateway is silent or reaches no node, a step that keeps cells on their release heeds only complaints, so that drains go on.

After 10 s out of reach, an empty node is given up and its host doubted. A holder then gets a successor on another host, as in a drain. Its cells move only to a node that is in reach, so no move makes things worse.
The host stays doubted for a minute. At first it did not, and a later tester (a model) saw a failover pick it as the emptiest (`TestARepairAvoidsAHostThatWasEmptiedAsOutOfReach`).

## Cost

A step outside a rollout waits for one call from each gateway. A repair and a rollback do not wait, so they can still put cells on such a host, which those then leave.

## Tests

`TestBalancingOnlyImproves` and `TestCellsLeaveAHostThatGatewaysCannotReach`, in internal/controller/plan.
