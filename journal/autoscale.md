# Sizing and balancing a fleet

The design (f61562f) was checked against modelled fleets in `internal/controller/autoscale`'s tests. No alternative was built.

## Size

CPU, memory and cells add up to a demand that does not depend on the present size, so acting on it cannot run away.
The fleet grows to fit 1.1 times that demand after four seconds, and shrinks only to what has fitted 1.25 times it for all
of `shrinkAfter`. On a modelled day with 15% of noise, the size turns exactly once.

Queueing is different: it says that nodes are missing, but not how many, and it vanishes once they arrive. An app
whose handlers mostly wait would grow on its queue, shrink on its idle CPU, and repeat. So the scaler remembers the
rate at which nodes queued, and does not shrink back to it for twelve periods of `shrinkAfter`. It goes by the median node, because
one hot node calls for a move.

A fleet may shrink to one node if `nodes.min` allows. Room for losing a node would otherwise make that setting unreachable.

## Moves and splits

Each range has one weight, its CPU plus its cells or bytes, so that a move for one resource is not undone for another. A move
takes at most half the gap between two nodes, so under a steady load the moves end. Requests were first charged the fleet's mean CPU, so
a range of unusually costly requests was weighed too lightly. [Nodes now time each range](quick-relief.md).

Splits stop at a range of one cell. Ranges never merge.

## Chasing the hot set

A node first counted as busy at a quarter of its aim. With 180 nodes at 40,000 requests/s and a hot set that moves
every 5 s, the fleet then made a move every 20 s, for load that had gone by then: four in 110 s, two of them between
the same pair of nodes in opposite directions. A node now has to carry 60% of its aim.
