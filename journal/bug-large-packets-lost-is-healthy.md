# A host that got only small packets from the gateways was `Healthy`

**Found by** an independent tester of the storage core (a model).

**How it showed.** Packets of over 1,400 bytes between the gateways and one of four hosts were dropped, as with a wrong MTU on a tunnel. A quarter of all requests got 503 or 504, every status
said `Healthy`, and a rollout gave that host cells and exited 0.

**Cause.** [The gateways' probe](bug-unreachable-host-is-healthy.md) failed only if TCP's handshake did. One that got no further counted as a success, so that a paused node would not be
blamed on the network. But the leader already sets aside complaints of a node that it does not hear itself.

**Fix.** A node is reached once it has shown its key. TLS's first flights fill a packet in each direction. The same case then said `Degraded` in 20 statuses of 20, and the rollout moved nothing.

**Options.** A padded request would also work without TLS, but only `sluice up` runs without it, on one machine. A link that loses only packets larger than TLS's first, of about 1,500 bytes, is still missed.

**Cost.** A node that wakes from a pause, or takes 2 s over a handshake, can be named as out of reach for about 2.5 s, which holds a deploy for as long.

**Tests.** `TestALeaderHearsWhichNodesAGatewayCannotReach`, which had demanded the wrong rule, and `TestANodeIsReachedOnceItHasShownAnyKey`.
