# L8: Messages that had reached the gateway were dropped when their client left

**Found by** independent testers of the clients and of the operator's tools (models).

**How it showed.** A client sent 2,000 messages and a close frame, and closed its connection without reading the app's answers. As few as
103 were applied. In a second case a client had its 1000, the gateway got SIGTERM, and 935 of 1,600 were applied.

**Cause.** The first answer that could not be written ended the whole connection, with the rest of the client's messages unread in the
kernel. The WebSocket library does the same when a pong fails. The second case was B8's: the close was echoed before the messages were saved.
Holding the echo back had already fixed that, and its case passes.

**Fix.** A failed write now ends only the writing. Reading goes on to the end of what has arrived, which Linux keeps after a reset.
The gateway writes its frames itself (`gateway/outlet.go`), and the library only reads.

Hiding write errors from the library was the first idea. It would have left the library's 5 s limit on control frames, which is the cause of
L9 and of part of K3.

**Cost.** Each message is copied once, to put its header in front.

**Test.** `TestMessagesThatHaveArrivedAreAppliedThoughTheirClientHasGone`.
