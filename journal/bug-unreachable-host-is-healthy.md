# R5: A host that gateways could not reach was `Healthy`, and got every cell

**Found by** an independent tester of partitions (a model).

**How it showed.** With a host cut off from the gateways alone, a rollout moved all cells there and exited 0, while half of the requests failed. With the controllers cut off, the fleet was `Down` while none did.

**Cause.** Health came only from nodes, and a node that gets no request reports no failure.

**Fix.** A gateway whose request has got nowhere for half a second calls the node. If it cannot even connect, it says so in its next watch of the routes, and goes on trying. A node that
answers the controller and is named so makes the fleet `Degraded` or `Down`, and closes the new gate `gateways_reach`. So does the silence of all gateways, with the health `Unknown`.
The gate holds only a release: a drain, a rollback and a rescue go on. A fleet whose silent nodes are seen to save is `Unknown`, not `Down`. The new field is ignored by older leaders.

Counting the gateways' 503s was the other option. Those come only after 20 s, and also when a bad release hangs, which must not hold its replacement.

**What remains:** a small fleet could still [outrun the complaint](bug-steps-outrun-gateways.md). A host may be cut off after it has got cells. Those are not moved away by
themselves: drain the host. A gateway of fa2ef7c names no node. **Cost:** one gateway that is cut off from a node holds every deploy of that fleet, as long as its users fail.

**Tests:** `TestALeaderHearsWhichNodesAGatewayCannotReach`, `TestHealthFollowsWhatUsersGet`, and the row of `gateways_reach` in the tests of the gate.
