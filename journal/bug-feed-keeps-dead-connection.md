# SERVE17: The feed kept a dead HTTP/2 connection

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** The packets of a node's one connection to the consumer were dropped. Its feed stopped for minutes, although new connections worked.

**Cause.** In HTTP/2 a POST's timeout ends only its stream, and Go's default transport sends no pings.

**Fix.** The feed pings a connection that has been silent for 15 s, and closes it 10 s later. An app that has replaced `http.DefaultTransport` with a type of its own keeps that.

**Test.** `TestASilentHTTP2ConnectionIsGivenUp`.
