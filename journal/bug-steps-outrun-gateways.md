# R5: Steps outran the gateways' complaint

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** Gateways could not reach one of three hosts. The canary landed on another, and the remaining steps took 0.3 s. The deploy exited 0, and the cells on that host got 503.

**Cause.** A gateway called a node only when a request was stuck on it, and complained about 3 s later. A node without cells gets no request, so the lack of a complaint was taken for health.

**Fix.** The leader publishes the rolling release's empty nodes with the routes. Each gateway connects to each of them at once and then every second, and sends the outcomes. A step waits (`target_ready`)
until every gateway that follows the leader has got through to its target within 2 s. A failure closes `gateways_reach`, so the phase is `Paused`. This needs no traffic, so a quiet fleet finishes.
A drain, a repair and a rollback that skips the stops do not wait. The fields and the call are additions, which fa2ef7c's roles ignore; its gateways are not waited for.

A stop's watch also went on counting while no gateway was heard, or none reached the canary. It now stands still then.

**Options that were dropped.** Resting 3 s after each step slows every rollout, and shows nothing in a quiet fleet. Calling one port of each host would miss a firewall that shuts only the nodes' ports.
Sending the outcomes with the next watch would cost a step up to a second.

**Cost.** One connection a second from each gateway to each waiting successor. The first runs beside the successor's copying, and the planner sees it within 50 ms. A gateway that dies holds steps for up to 2 s.
With no gateway left, they now stop at once, not after 5 s. A cut that begins in the 2 s before a step can still be missed.

A tester of this fix (a model) found that the drain which cures such a cut could wait for the rollout, which waited for it: a drained old node was offered only a successor of the new release.
While `gateways_reach` is closed, it now gets one of its own release, and its cells move twice (`TestADrainDoesNotWaitForTheReleaseThatWaitsForIt`). A drain still waits out a stop's watch.

**Tests:** `TestALeaderAwaitsEveryGatewaysCallToANewNode`, `TestAStepWaitsUntilGatewaysHaveReachedItsTarget`, `TestAWatchStandsStillWhileUsersCannotReachTheRelease`.
