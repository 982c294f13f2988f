# Sockets and detached streams stayed with a path's old cell

**Found by** a tester (a model), who tried the [one table of routes](one-table-of-routes.md) with open connections.

**How it showed.** A gateway was paused while a change of routes ended. Of 20 messages that were sent after another gateway had served the new cells, all were saved in the old cells, and up to 9 were answered.
The control run, without the pause, saved all 20 there too: a gateway goes on reading for some seconds after its close frame. And 12 of 12 detached streams went on from their old cells.

**Cause.** Only a socket's handshake was confirmed under the lease. The watch that closes a socket stops no message. A detached answer had no watch.

**Fix.** The courier confirms the socket's path before each attempt to deliver messages. It keeps asking through an outage of the store, for as long as it would hold the message anyway. A detached answer that streams is watched, and broken off.

**Cost.** In a fleet that has had routes, a signal now waits while the store is away, as a request does. Other fleets pay one atomic load for each batch of messages. Nothing was timed.

**Tests.** `TestASocketsMessageDoesNotReachItsPathsOldCell`, `TestAMessageOutlastsTheStoreAndThenGoesByTheNewRoutes` and `TestADetachedStreamIsBrokenOffOnceItsPathLeadsElsewhere`.
