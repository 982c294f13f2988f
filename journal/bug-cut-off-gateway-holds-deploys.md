# K4.13, K2.16: A cut-off gateway held every deploy, and two kinds of failing gateway were not named

**Found by** a review of the manual's limits (a model). Both were left by [the handling of cut-off gateways](cut-off-gateways.md).

## K4.13

**How it showed.** Rollouts waited at `gateways_reach` for as long as one gateway reached no node, even after the load balancer had stopped using it.

**Cause.** The leader did not know whether users still came to that gateway. If they do, the nodes' reports show too little, and a canary could pass unseen.

**Fix.** The gateway's note says when it has been unready, and has had no user's request, for 30 s. It then holds no rollout, like one that has been stopped. Any request closes the gate again, and a gateway of an earlier version never says so.
A step also used to skip every gateway's call to its target while one was cut off. It now skips only that one's.

**Tests.** `TestAGatewayIsUnusedOnlyWhileItIsUnreadyAndNoUserComes`, `TestACutOffGatewayHoldsARolloutOnlyWhileUsersComeToIt`, and two more steps of `TestALeaderAwaitsEveryGatewaysCallToANewNode`.

**Cost.** A drain now waits for the other gateways' calls too. Rollouts still wait while users come to the gateway, which is what the gate is for.

## K2.16

**How it showed.** The status named neither a gateway that reaches nothing at all, nor one that is slow from its own load.

**Cause.** The first was taken for dead. The second got the excuse of a busy host, whose cells would take their load with them.

**Fix.** The status names a gateway that the store lists and that has not followed the leader for 20 s. A second judge of gateways makes no excuse for load, and the status names those that only it finds slow.
Neither counts against health: the first may be dead, and no traffic is known to fail at the second.

**Tests.** `TestGatewaysThatMayBeFailingAreNamed` and `TestAGatewayThatIsSlowFromItsOwnLoadIsNamedAsOverloaded`.

**Cost.** A dead gateway is named until it is forgotten, and the leader reads the list of gateways every 10 s meanwhile.
