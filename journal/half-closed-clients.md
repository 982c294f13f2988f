# A client that half-closes gets 504

**Found by** an independent tester of the clients (a model). A whole request with `Connection: close` or in HTTP/1.0, followed by `shutdown(SHUT_WR)` as `nc -N` does it, got 504 in 60 tries of 60. Eight of those writes took effect.

**Cause.** A server sees the same end of input from a client that has half-closed and from one that has gone, and `net/http` ends the request's context for both.

**Left as it is.** A 504 says that the outcome is unknown, which is true. Serving every such request to its end would have the gateway hold and retry the requests of all clients that have given up, for up to a minute, just when the fleet is
slow. The manual now names this cause.
