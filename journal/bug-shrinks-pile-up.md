# Shrinks piled up behind a rollout

**Found by** an independent tester of scaling and the gate (a model), at 870be305.

## How it showed

A fleet was too large while a rollout waited at a manual stage. When the rollout ended, it fell from 16 nodes to 1 at once.

## Cause

The autoscaler halved its own last recommendation after each `shrinkAfter`, whether or not that had been carried out.

## Fix

The wait for a shrink begins only once the fleet has come down to the last size that was recommended.

## Tests

`TestShrinksThatAreHeldBackDoNotPileUp`, in internal/controller/autoscale.
