# A preview's TLS socket never closed

**Found by** an independent tester of the clients (a model).

**How it showed.** In a TypeScript preview, `https.get` failed once the service had closed an idle connection. A TLS socket never emitted `close`, `connect` or the `timeout` of its options.

**Cause.** A preview's TLS runs over a stream that its node carries. Node.js leaves those three to whoever supplies the stream, so the socket stayed half open, and the agent used it again.

**Fix.** The guest does them for each connection that it makes. Only the TLS socket ends by itself, since the end of the stream beneath it would discard what the app has yet to read.

**What is left (REST14).** A worker thread has no channel to the node, so it can make no connection. No fix was tried. Its script is in `test/known`.
A TLS socket over one that the app has connected itself still stays half open. The tester also saw, once each, a hang of a socket that connects a second time, and of `new tls.TLSSocket(socket)`.

**Test:** `TestAPreviewsTLSSocketHasTheEventsOfAnyOther`.
