# One failed call kept a cut-off node in place

**Found by** an independent tester of the storage core (a model), in work that followed 0.4.0.

## How it showed

A host lost the store while the store failed 5 to 15% of everybody's calls. Its node kept its cells for 36 to 43 s, and their requests got 504.

## Cause

The leader [asks the store for the key that a node waits for](a-starved-store-process.md), up to 16 times. One error among those excused the node for 30 s.

## Fix

A node repeats a call that fails, so errors excuse it only if they are half of the leader's calls for that key. One call that hangs still does, since the node's may be hanging too.

## Tests

`TestStrayErrorsOfTheStoreKeepNoCutOffNodeInPlace`, in internal/sim.
