# A stopping gateway said that the fleet was gone

**Found by** a developer (a model).

**How it showed.** Requests and sockets that were still held when a gateway ran out of grace ended with the reason "the fleet is gone".

**Cause.** A fleet's view ends both when the fleet is removed and when the process stops following routes, and the courier did not ask which.

**Fix.** The view's context has a cause.

**Cost.** None.

**Tests.** `TestASenderThatStopsDoesNotSayThatTheFleetIsGone`.
