# A gateway is ready if it can serve

## Problem

Independent testers (models) found three faults of one rule, which was "ready while the store answers within 750 ms".

| fault | what happened |
| --- | --- |
| The store takes 0.8 s a call. | Every gateway failed `/readyz`, while all requests succeeded. |
| A gateway reaches no host. | It stayed ready, its requests failed after 22 s, and the status did not say which gateway it was. |
| It does not reach the controllers either (N60). | The fleet was `Healthy`, and rollouts went on. |

A fourth was of the same kind, an untrue list: a second machine with a running one's `--name` silently took its place.

## The rule

A gateway is unready if it reaches no node *and another gateway does better*. Readiness only steers a load balancer, so it helps only where there is a better place to steer to.

A gateway can learn the first half by itself. It calls up to 16 nodes, once a request has got stuck or it has lost the leader, and goes on until one answers. It cannot go by requests alone, since an unready gateway gets none.
For the second half these were weighed, and only the last was built.

| who says that others do better | against |
| --- | --- |
| The leader, in its answer to a watch. | N60's gateway has no watch. |
| The other gateways, asked directly. | Silence may be a dead gateway or the same partition. Two gateways of one cut-off zone would agree that all share the fault. The leader still could not name them. |
| A flag in each gateway's record. | A dead gateway's record says "I reach the nodes" for ever, so a shared fault would make every live one unready. |
| **The leader, through the store.** | It costs one listing every 2 s, about $6.50 a month at S3's prices, and takes several rounds. |

The gateway rewrites a note every 2 s, and only a note that changes counts. The note names the nodes that were tried, and the leader heeds it only if one of those answers the leader, and some other gateway
does not complain of that node. Otherwise the death of a fleet's only node would count against whichever gateway had a request for it. The answer names the gateway's present spell of trouble, so an old answer cannot apply to a new one.

A gateway that reaches no node, no leader and no store gets no answer. It is unready. If all of those are really down, nothing could be served anyway.

Controllers and supervisors stay ready by the store, but their read now outlives the probe, and gets 10 s.

## Names

A starting role asks the address in its name's record who listens there, and exits if the answer is its own name. Silence counts as death, or no machine could replace a dead one. So a supervisor that was only cut off can
lose its name. The leader then records an event, and the old supervisor exits within a minute of its return. A role answers to its name only after that check, since the old record may hold another address of the same machine.

## Tests

`TestAGatewayThatAloneReachesNoNodeIsUnreadyAndNamed` replaces N60's test, with the same cut. `TestOnlyASilentStoreMakesARoleUnready`, `TestASecondMachineWithARunningOnesNameIsRefused`, and those of package `cutoff`.
`TestARoleIsReadyOnlyWhileItReachesTheStore` had demanded that a gateway be unready without the store, and now demands the opposite of gateways.
