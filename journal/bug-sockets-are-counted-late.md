# REST3: Clients that connected together passed limits.sockets

**Found by** an independent tester of the gateway (a model).

**How it showed.** A node with a limit of 100 took more than that of 1,000 clients that came at once.

**Cause.** `Accept` checked the limit, but a socket was counted only once the store had saved it.

**Fix.** The check takes a place, which lasts as long as the handler's call. The commit makes the socket a member of its hub.
Sockets that come with a cell that moves are not refused, as before.

**Cost.** A handler that accepts a socket and then fails holds a place while it runs.

**Tests.** `TestHandshakesThatComeTogetherKeepToTheLimit`, `TestAHandlerHoldsItsSocketsPlaceUntilItRefuses`.
