# A request for a fleet's own domain did not wait for the store

**Found by** an independent tester of recent fixes (a model).

**How it showed.** The store hung for 20 s. All 8 writes that came 4 s in got 503, where 0.4.0 answered them. Those that came after 10 s waited 6 s for their 503.

**Cause.** Requests share one read for [a domain's lease](bug-moved-domain-writes-to-old-fleet.md), which gave up after 15 s and failed them all.

**Fix.** The read tries for 2 minutes. A request that comes when it is 10 s old, or older on a slow store, waits only half a second.

**Cost.** A request with a key waits only 20 s. Its window of 30 s opens afterwards, and a cell keeps a key for just a minute beyond the promise. In a longer outage, each new read holds its first 10 s of requests.

**Test.** `TestEarlyRequestsForADomainWaitOutAHungStore` and `TestARequestWithAKeyDoesNotOutwaitItForADomain`.
