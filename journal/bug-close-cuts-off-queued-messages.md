# L9: `CloseSocket` cut a slow client off before its last messages

**Found by** an independent tester of the clients (a model).

**How it showed.** The app sent 300 messages and closed with 4000. Clients that took 150 ms over each, and answered it, lost the last 20 to 60 and the code.

**Cause.** The library closes TCP 5 s after the close frame is written. The client was still far from that frame, and its next answer drew a reset.

**Fix.** The library can no longer close the connection. After a close frame the gateway reads and discards until the client's own close frame,
its end, or 80 s of silence, and for 30 minutes at most (`gateway/clientconn.go`). `OnClose` still runs after 5 s.

Half closing at once, as HTTP servers do, was rejected: a proxy that sees the end closes its own side, and resets the client in the same way.

**Cost.** A client that ignores a close frame keeps its place in the gateway for longer. A stopping gateway waits up to a second more.

**Test.** `TestASlowClientThatAnswersGetsAllThatPrecedesAClose`.
