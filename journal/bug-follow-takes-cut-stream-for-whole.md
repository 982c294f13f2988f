# `follow` took a cut stream for a whole one

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** After a gateway's `SIGTERM`, 20 of 20 loops in Node.js ended without an error.

**Cause.** A stopping gateway answers with `Connection: close`. Node.js then takes any end of the connection for the body's.

**Fix.** A stream's answer never has that header. A proxy may add it, so outside browsers `follow` also sends `Sluice-Marked-End`. A gateway that repeats this header ends a whole stream with the comment `:end`, and `follow` connects again without that.

**Tests:** `TestAStoppingGatewayDoesNotAnnounceTheEndOfAStreamsConnection`, `TestOnlyAWholeStreamEndsAsOneForNodeJS`, and one in `typescript/test/client.test.ts`.

**Across origins.** A page of another origin could not see `Transfer-Encoding`, so `follow` took an empty stream there for a whole one. An independent tester of the clients (a model) saw 6 of 75 end so under cuts.
The gateway now exposes that field, and `follow` has one rule for all origins. The test is "another origin's stream has not ended if its header was cut".

Another tester (a model) showed that an empty stream then never ended if a proxy shared it, and not the app. The gateway now exposes the field for every stream of events that another origin asks for. By reading, a proxy that replaces that list still has the fault.
`follow` also connects again if an empty answer states a length. The tests are `TestPagesOfOtherOriginsCanReadSluicesOwnErrors` and "an empty stream has not ended if it states a length".

**What is left.** A cut in the last 4 bytes of a chunked header looks to a page exactly like a whole empty stream: 4 of that tester's 60 cuts. A mark at the end of every stream would tell them apart, once the gateway announces it to browsers unasked. That has not been tried. DATA35's script in `test/known` shows it.
