# Behind a proxy, `send` misjudged empty answers

**Found by** an independent tester (a model), with nginx before a real gateway.

**How it showed.** With `gzip_min_length 0` over plain HTTP, each empty answer made `send` throw, and a redirect is mostly one. A saved write that answered 303 gave `UnknownOutcomeError`.

**Cause.** `send` took `Content-Length: 0` for the proof that a header was whole. A proxy that compresses drops that field.
The proof also needed the field to come last, and nginx puts it before the gateway's own. A header that is cut after it lacks `Sluice-Redirect`, and so looks like an empty 200.

**Fix.** A gateway sends `send` no empty body. It sends one byte with `Sluice-Empty`, and `send` takes both off. A byte of the body proves the header whole, however a proxy frames it.

| option | verdict |
| --- | --- |
| Trust an empty answer that has `Content-Encoding`. | A cut one has that too. |
| A field that marks the header's end | A proxy may reorder fields, and a gateway of 0.5.0 sends none. |

By reading, a proxy that adds `Access-Control-Allow-Origin` itself also hid `Sluice-Redirect` from the page. The gateway now always exposes it, which shares nothing by itself.

**Cost.** An empty answer to `send` is not cached. Through such a proxy and a gateway of 0.5.0, an empty answer still throws.

**Test.** `TestSendInChromiumWhenPlainConnectionsBreak` now also cuts answers that have their length first, and compressed ones. Without the fix, a write's cut 307 came back as 200.
