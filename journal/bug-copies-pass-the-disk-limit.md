# H13: After a failover, a node's copies reached 14 times its disk limit

**Found by** an independent tester of the storage core (a model).

**Cause.** Up to 32 downloads were started together, and each was judged to fit as if it were the only one.

**Fix.** A download reserves its room first. One that finds none is skipped, and its blocks are read from the store.

**Cost.** On a full shelf, a compaction reads its packs from the store, where it used to evict others.

**Test.** `TestATakerKeepsItsCopiesWithinItsDisk`.
