# The audit trail could not say who had purged a cell

**Found by** an independent tester of the product's guards (a model). `sluice audit --cell` listed neither a purge nor a refused one.

**Cause.** A purge's event has no name, on purpose. The entry's hash was made from that name, so it was missing too.

**Fix.** The event of a purge has the hash, and so do its entry and a refusal's. Earlier purges stay untied to their cells.

**Test.** `TestAPurgeIsTiedToItsCellByTheHashAlone`.
