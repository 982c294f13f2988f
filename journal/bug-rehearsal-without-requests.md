# R9: A rehearsal passed with nothing tried while the gateway was paused

**Found by** an independent tester of the controller (a model).

**How it showed.** A release that fails every read reached the canary, and users got its errors.

**Cause.** A busy fleet whose gateways are away looks like a quiet one, and a quiet one must finish.

**Fix.** The leader knows when no gateway has been following its routes. If that lasted a second during a rehearsal that tried no request, the rehearsal waits for a gateway, and begins a new round.

The first idea was to have a holder sample for longer if it had lately had visitors. That would have slowed every deploy to a fleet with little traffic.
**What remains:** the leader notices after up to 2 s, so a shorter `rehearse` can miss it. Nor does it see a load balancer that is away.

An independent tester of these fixes (a model) found that a new leader missed no gateway that it had never heard. It now expects one if any has announced itself
(`TestANewLeaderMissesTheGatewaysThatItExpects`).

**Tests:** `TestARehearsalWithoutRequestsPassesOnlyIfGatewaysWereThere`.
