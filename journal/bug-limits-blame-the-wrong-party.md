# K4: A stream over its share got 200, and a message over `limits.body` blamed the app

**Found by** an independent tester of the clients (a model).

**How it showed.** Of 120 streams through a small gateway, 40 ran their handler, got 200 and broke. A message of 100 kB under a limit of 64 KiB closed its socket with 1011.

**Cause.** The gateway learns that an answer is a stream only after the commit, and asked for its place then. It took a node's 413 for the app's failure.

**Fix.** Each request says whether the gateway has room for a stream, and `sluice.Stream` refuses the request if not. One that was told of room keeps its
place, even if others came at the same time. The flag uses a field that older nodes ignore, so their streams still break. A 413 closes with 1009.

**Cost.** One more look at the gateway's shares for each request.

**Tests.** `TestAStreamBeyondItsCellsShareIsRefused`, `TestAStreamThatItsGatewayCannotHoldHasNoEffect`, `TestEachEndOfASocketHasItsCode`.
