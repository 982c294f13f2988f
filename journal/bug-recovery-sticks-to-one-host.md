# A recovery was ordered for ever to a node that could not finish it

**Found by** an independent tester of the storage core (a model). It was seen at 870be305 too.

## How it showed

A host lost its way to one of three store processes, and a node there died. The replacement started on the same host and could save its own log, so it counted as well.
Each recovery timed out and was ordered to it again. A quarter of the cells stayed down for as long as the cut lasted.

## Cause

A failed recovery counted against nobody, and a repair prefers the host that has the files.

## Fix

Once a node's recovery has kept failing on one host for 10 s, while the leader had the store, that repair prefers any other host. The time doubles for each further host,
so a starved store gets few more nodes. The patience of each order goes on doubling too, so a recovery that is merely long still ends.

Giving up on the taker was not built. It may hold some of the ranges already, and those it can serve.

## Cost

A recovery that needs over 15 s may move to a host that lacks the files.

## Tests

`TestARecoveryLeavesHostsThatLackAPartOfTheStore`, in internal/sim.

## What is left

A recovery can also succeed on such a host. A cell whose pack is in the store process that the host lacks then stays unserved until the cut ends, since nothing moves a node that saves but cannot read.
The tester's script failed in that way after the fix, for 1 of 40 cells.
