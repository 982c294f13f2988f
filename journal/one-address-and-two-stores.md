# J25: One public address that leads to two stores

A copy of a store may run as a second cluster with the same secret. Processes tell the two apart by a digest of where the store is, and prove through the store that they share it only if the digests differ.
If one public name leads to different stores from two networks, the digests agree, and the clusters take each other for one. This is still open. It is reasoning, and nothing was built.

| option | why not |
| --- | --- |
| An id in the store | It is copied with the store. |
| Put public addresses in the digest | It would cover one name with two addresses, but not one address. S3's change all the time, so nearly every pair of processes would need a proof. |
| Always prove | That is whole. But no new connection could then be made while the store is away, so a gateway or a leader that starts in an outage reaches nobody. |

The last is the fix to try, perhaps with a proof that is remembered for a whole process.
