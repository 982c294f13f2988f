# A new leader stepped a rollout past a gateway that was cut off

**Found by** an independent tester of the controller's fixes (a model).

**How it showed.** A rollout waited at `gateways_reach`, since users still came to a gateway that reached no node. The leader was killed. Its successor moved 16 of 40 cells and passed a stop before it closed the gate again.

**Cause.** Only a gateway that had been judged to be alone in its trouble held a rollout. That takes two readings of its note, 2 s apart, and another gateway that follows the leader. Until then it counted as well.
By the code, the same gap opened when a listing of the notes failed, or the other gateway restarted.

**Fix.** A leader lists the notes before its first plan. A gateway with a note holds rollouts unless it is known to be dead or unused, or it follows the leader and is not alone, in which case its own complaints and calls count.
A failed listing leaves the last one in force.

**Tests.** `TestANewLeaderWaitsForACutOffGatewayUntilItIsUnused` and `TestAGatewayInUseIsFailingUnlessItsComplaintsAreHeard`.

**Cost.** One more listing as a term begins, beside the others. After a change of leader, an unused gateway's note holds rollouts until it has been read, which takes 2 to 4 s, and a dead one's for 10 to 12 s.
