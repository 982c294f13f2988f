# What a stop protects

Two faults were opposite mistakes about one question: which cells does a stop protect?

## A stage took whole nodes

A stage of 10% moved 19% of five nodes' cells. With one or two nodes, the step towards a manual stage at 60% took every cell, and the stage was then skipped as
pointless. The simulation did not object, because its oracle allowed a stage to be exceeded by a step's width in nodes.

A stage now parts a node, with the mechanism that the canary already had, so the parts become one node again and each cell still moves once. The oracle allows one range.

- The canary takes the busiest ranges. For a stage that would repeat the fault in a fleet of few cells, where half of a node's ranges can have nearly all of
  its cells. So a stage takes ranges in the order of their keys.
- Only one node is parted at a time, or two would become one. A step that would part another waits for the rest of the first. Steps of whole nodes do not wait,
  so a large rollout with stages is no slower.
- Siblings: the one-node canary of `watch: 0s`, a `canary` larger than the first stage, and growth onto the new release could each overshoot a stage too.
- Splitting ranges to hit a stage exactly was not done. A range is 0.4% at the default depth.

## A stage held cells that nothing served

After an upgrade from aa98192 no old program starts. With a manual stage at 25%, the deploy that ends the outage stopped there, and 75% of requests failed.
That was by design: repairs drew on the same budget as steps, and a transcript asserted it.

The simple change is to exempt every repair that may go to the newest release. But that needs only two crashes of the old release within a minute, anywhere in the
fleet. A large fleet that crashes now and then would leak through a manual stage, a node at a time. So there are two tiers:

| the old release | its lost node's cells |
| --- | --- |
| crashes now and then | go to the newest only within its stop, as before |
| has lost four nodes in a row, young, with these ranges | go to the newest, whatever its stop |
| no longer starts, and none of its running nodes can take them | the same |

Four is more than one bad cell explains, since that is suspended after two deaths. A verdict, a doubt about the new release and a pause still hold a rescue.

A release whose nodes run and fail every request was left out. From the controller that looks the same as an outage of a service that the app calls, which
would then take the stages away from whatever is deployed during it.
