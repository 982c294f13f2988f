# DATA5: A domain that had moved was served by the fleet that dropped it

**Found by** an independent tester of the product's guards (a model).

**How it showed.** One fleet dropped a domain and another listed it, while a gateway was paused or cut off from the controllers. Writes that were sent after both commands had returned got 200, and were saved in the old fleet.

**Cause.** Routes are hints, because a node refuses a cell that it does not hold. Domains were kept in the same table, but nothing refuses a request that reaches the wrong fleet.

**Fix.** A domain is now a lease. The table only says which fleet to ask about. A gateway sends a request there if the fleet's record had the domain in a read that began at most 3 s before the request came.
An `apply` that changes domains is answered a little over 3 s after it is saved. A gateway says that no fleet has a domain only on a word of the leader's that is as recent.

| option | why not |
| --- | --- |
| The node checks the `Host` | Its list can be as stale as the gateway's, so `apply` would have to wait for every node. An app that links 0.4.0 would check nothing. |
| `apply` waits for every gateway to confirm | A gateway that is cut off never does, and goes on routing. |
| The leader's answers renew the lease | A deposed leader answers too. The leader does read the record for a gateway that cannot, which is right whoever leads. |
| Read the record for each request | That needs no clock, but adds a round trip to the store to every request. |

**A fault of the fix.** A damaged or lost record took its fleet's domains down, as a tester of the fix (a model) showed. Such a fleet now keeps the domains that the gateway knows of, unless a sound record has them. Each renewal reads every fleet's record meanwhile.

**Cost.** Such an `apply` takes 3 s. Each gateway makes two GETs a second for each fleet whose domains have traffic. A request after 3 quiet seconds waits for them, and so may any request on a store that takes over 1.5 s for a call.
A gateway that reaches neither the store nor the leader refuses own domains with 503. Names under the cluster's domain are not affected.

**Tests.** `TestAFleetWhoseRecordIsDamagedKeepsTheDomainsThatNoOtherHas`, `TestAStaleTableNeverPicksADomainsFleet`, `TestAGatewayThatIsCutOffFromTheStoreServesADomainByTheLeader`, `TestNoFleetOrPreviewTakesAnothersDomain`.
