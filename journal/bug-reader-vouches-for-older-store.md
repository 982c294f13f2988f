# KEEP1: Reading the bucket vouched for an older store

**Found by** a tester (a model), on real processes. Every process died. `sluice store` came back on an older disk, and both controllers without their directories, so the store rightly waited. Somebody then copied the bucket with the root key, by listings and GETs only.
Within 10 s the cluster served, and 40 of 40 cells lacked an acknowledged write.

**Cause.** The store took any root request for `meta/witnesses/NAME` as that witness's word.

**Fix.** A witness marks every request of its own, and the store hears no other. One that has a file sends `Sluice-Witness` from its start, where it had waited for its first save. One that has no file yet sends `Sluice-New-Witness`, which never puts it on the roll.

| option | why not |
| --- | --- |
| Count any request that has a position. | Every Sluice process that was running before the restart has one, and the older copy may well have reached it. |
| Count only a request with both a position and the mark. | A store with an empty roll waits for any witness, also a new one, which has no position. |

**Cost.** A controller of 0.6.0 that starts beside a store of 0.7.0 which is waiting sends no mark. [Its swap now counts instead](bug-store-waits-for-older-controller.md). One that is running vouches as before.

**Test.** `TestNoReaderOfTheBucketVouchesForAnOlderStore` draws reads and listings of every key, by a reader with and without a position.
