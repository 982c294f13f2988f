# A nearly full host kept cells moving

**Found by** an independent tester of scaling and the gate (a model), at 870be305.

## How it showed

A node's cells moved between two hosts without end, "to spread the fleet over its hosts". A third, small host got none.

## Cause

Balancing asked whether the emptiest host had room for an empty node. Placement also wanted room for the cells, and fell back on any other host, which was then the crowded one.

## Fix

Balancing asks the same question as placement. A full host still counts only if this step's successor is already there, and not for any node that is exiting.

## Tests

`TestBalancingOnlyImproves`, in internal/controller/plan.
