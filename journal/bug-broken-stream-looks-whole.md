# L22: A broken stream looked whole over HTTP/1.0

**Found by** an independent tester of the clients (a model).

**How it showed.** A stream that the app closed with 1011 gave `curl --http1.0`, and any client behind nginx's default proxy, 200, half the body and a clean end.

**Cause.** HTTP/1.0 has no chunks, so a body ends with its connection. The gateway broke a stream off with an ordinary close.

**Fix.** Such a stream's connection is set to end with a reset from its first byte, so a gateway that is killed resets it too. Only a close with 1000, once
all is flushed, undoes that. An answer with trailers had no length either, and now has one in HTTP/1.0.

Refusing streams over HTTP/1.0 was rejected, since they work behind that proxy today.

**Cost.** A reset drops what the kernel has not sent, so such a client may miss the last messages before a failure.

**Tests.** `TestABrokenStreamDoesNotLookWholeInHTTP10`.
