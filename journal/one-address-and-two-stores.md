# J25: One public address that leads to two stores

**Found by** reading the source (a model). It was not shown on real processes, which would take two networks with public addresses.

**Cause.** A copy of a store may run as a second cluster with the same secret. Processes tell the two apart by a digest of where the store is, and prove through the store that they share it only if the digests differ.
Public addresses were left out of the digest. So if one public name led to different stores from two networks, the digests agreed, and the clusters took each other for one.

**Fix.** For a public address the digest has that address and the machine's name, as it has the machine's name for loopback. Processes on two machines then always prove that they share the store, once for each pair of processes.
Amazon's endpoints are spared, since a bucket's name there is the same bucket for everybody.

**Cost.** On a store at a public address other than Amazon's, a process's first call to one on another machine waits for a PUT and a GET. That includes a gateway's first request to each new node of a rollout.
No such first call can be made while the store is away, when nodes soon answer nothing anyway.

**Test.** `TestOneNameIsOnePlaceOnlyIfItMustMeanOneStore`. The proofs themselves run in `TestAStoreWithTwoAddressesMakesOneCluster`.

| option | why not |
| --- | --- |
| An id in the store | It is copied with the store. |
| Only the public addresses in the digest | It would cover one name with two addresses, but not one address. |
| Always prove | Every cluster would pay in each rollout, although a private address and Amazon's names tell enough. |

**Limit.** Two networks that have different stores at one private address, and can still reach each other's processes, are taken for one.
