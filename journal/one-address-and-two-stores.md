# J25: One address that leads to two stores

**Found by** reading the source (a model). It was then shown on real processes: a gateway in a second network, where the store's private address led to a copy, wrote to the original's node.

**Cause.** A copy of a store may run as a second cluster with the same secret. Processes tell the two apart by a digest of where the store is, and prove through the store that they share it only if the digests differ.
The digest took a public name, and a private address, to mean one store everywhere. It also told machines apart by their host names, which clones and containers may share.

**Fix.** The digest has the machine for any address but Amazon's, where a bucket's name is the same bucket for everybody. A machine is its name, its boot and its network namespace. So processes on two machines always prove that they share the store.

A proof holds for every server with the same digest, and nodes have that of the leader which started them. So a gateway that follows the leader needs none for a new node, even while it is cut off from the store.
At first that failed for an app of fa2ef7c, as a tester of the fix (a model) showed. A gateway that such a node refuses now calls again under the leader's digest: `TestANodeOfProtocol3WantsNoProofFromAGatewayThatItsLeaderHasHeard`.

**Cost.** A process's first call to one on another machine waits for a PUT and a GET, and cannot be made while either lacks the store. That is each new leader's first call to a host, a gateway's to a new leader, and a node's to a relay.

**Tests.** `TestOneNameIsOnePlaceOnlyIfItMustMeanOneStore`, `TestOneProofHoldsForEveryServerAtThatPlace`. The proofs themselves run in `TestAStoreWithTwoAddressesMakesOneCluster`, and wherever a test gives each machine a network of its own.

| option | why not |
| --- | --- |
| An id in the store | It is copied with the store. |
| Only the addresses in the digest | It covers one name with two addresses, but not one address. |
| Trust a private address | The first fix did. Two container clusters can have one service address, and still reach each other's processes. |
| Have a server remember the digests of those that have proved | A copy may later be put at an address where the original was. So a proof counts only for the process that made it. |
