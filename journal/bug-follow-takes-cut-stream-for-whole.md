# `follow` took a cut stream for a whole one

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** After a gateway's `SIGTERM`, 20 of 20 loops in Node.js ended without an error.

**Cause.** A stopping gateway answers with `Connection: close`. Node.js then takes any end of the connection for the body's.

**Fix.** A stream's answer never has that header. A proxy may add it, so outside browsers `follow` also sends `Sluice-Marked-End`. A gateway that repeats this header ends a whole stream with the comment `:end`, and `follow` connects again without that.

**Tests:** `TestAStoppingGatewayDoesNotAnnounceTheEndOfAStreamsConnection`, `TestOnlyAWholeStreamOfEventsEndsInAMark`, and one in `typescript/test/client.test.ts`.

**Across origins.** A page of another origin could not see `Transfer-Encoding`, so `follow` took an empty stream there for a whole one. An independent tester of the clients (a model) saw 6 of 75 end so under cuts.
The gateway now exposes that field, and `follow` has one rule for all origins. The test is "another origin's stream has not ended if its header was cut".

Another tester (a model) showed that an empty stream then never ended if a proxy shared it, and not the app. The gateway now exposes the field for every stream of events that another origin asks for. By reading, a proxy that replaces that list still has the fault.
`follow` also connects again if an empty answer states a length. The tests are `TestPagesOfOtherOriginsCanReadSluicesOwnErrors` and "an empty stream has not ended if it states a length".

**The last 4 bytes.** A cut there looks to a page exactly like a whole empty stream: 4 of that tester's 60 cuts. A gateway now marks the end for every request that accepts `text/event-stream`, and says so in its answer, so `follow` sends no header of its own.
A gateway of 0.4.0 promises no mark, and its streams end as before. No whole stream is empty now, so one also ends if a proxy hides every field.
A proxy may put `Transfer-Encoding` before that promise. So an empty answer without a length is whole only if it has `Sluice-Node`, which gateways send later.
In Chromium none of the 60 cuts was wrong afterwards, nor any of 120 behind such a proxy. The tests are `TestOnlyAWholeStreamOfEventsEndsInAMark` and "an empty stream has ended only if its header shows that no mark was promised".

**From a cache.** Another tester (a model) had the app set `Cache-Control: no-cache`. Chromium kept a resumed stream's tail, and after Back `follow` gave that as the whole. It now bypasses the cache, as `EventSource` does: "a stream is never taken from a cache, which may have only its tail".

**Cost.** `EventSource` gets the comment too, and ignores it. Over plain HTTP, `follow` never ends an empty chunked answer of a server that is no gateway.

**What is left (DATA35).** `send` has the same fault with a stream that is not of events: 4 of 60 cuts gave an empty body. Such a body has no room for a mark, and to take every empty one for cut would refuse a stream that is rightly empty. DATA35's script in `test/known` shows it.

**Since then,** [an empty stream states its length](one-exchange.md), which closes that.
