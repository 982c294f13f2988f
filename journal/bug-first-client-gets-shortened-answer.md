# DATA14: A first client got 200 with Sluice's own text

**Found by** an independent tester who tried others' suspicions (a model).

**How it showed.** A keyed request wrote to a nearly full cell and opened a stream. Its node died, and the gateway's retry got a whole 200 that said "its cell had no room to keep that answer".

**Cause.** A shortened record keeps its status for a client that repeats its key. The gateway's own retry was given the same.

**Fix.** A retry of the very request gets 504 in place of a shortened success, as one without a key did already. This is decided as the record is read, so it holds for stored records too.

**Test.** `TestOnlyAClientThatRepeatsItsKeyGetsAShortenedSuccess`.
