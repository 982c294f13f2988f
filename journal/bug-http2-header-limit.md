# N62: HTTP/2 refused a header of many fields that was within the limits

**Found by** an independent tester of the clients (a model).

**How it showed.** 1,500 fields in 26 KB got 431, and 3,000 ended the connection. HTTP/1.1 serves both.

**Cause.** HTTP/2 counts 32 more bytes for each field, and net/http derives that limit from the one `MaxHeaderBytes` of its server.

**Fix.** net/http reads that limit from the server that it passes to its `TLSNextProto` function. The gateway passes another, with 128 KiB more, and then checks the 64 KiB itself.
HTTP/1.1 keeps its limit. That rests on the source of net/http, so the test would show a change in Go.

Raising `MaxHeaderBytes` for both versions, and a second server with a listener of its own, were rejected.

**Cost.** An HTTP/2 connection can hold 192 KiB of a header that it never ends, where it held 64. No pool counts that.

**Test.** `TestAHeaderHasTheSameLimitsOverEachProtocol`.
