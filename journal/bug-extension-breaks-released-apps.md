# On a slow store, a new gateway's requests were malformed to an app of 0.4.0 (MIX7)

**Found by** two independent testers, of the core and of the operator's tools (both models). It was never released.

**How it showed.** With the roles upgraded and the store at 1 s a call, 338 of 346 requests got 503, `malformed data`. One pause of the store for 3 s was enough.

**Cause.** On a slow store the gateway adds the field `Extended` to a request, and a node refuses a frame with bytes left over. The gateway left the field out only for nodes of 0.3.0, which it knew by a header that they lack. It could not tell 0.4.0 from its own build.

**Fix.** A node states its protocols in the link's handshake. The field goes only to one that states 6 or more.

**Test.** `TestAnAppOfTheLastReleaseServesOnASlowStore`.
