# After five minutes without a gateway, a fleet was `Healthy` and its rollout went on

**Found by** an independent tester of the storage core (a model).

**How it showed.** Both gateways were cut off from the controllers and hosts, but not from the store or their clients. The fleet was `Unknown` and its rollout `Paused` for five minutes. Then, while every request got 503,
it became `Healthy`, and the release went to every cell having served none.

**Cause.** The leader took five minutes of silence to mean that the gateways had been removed.

**Fix.** The store says whether they have: a gateway that stops takes itself off the list, and `sluice cluster forget` takes off one that has died. While all are silent the leader reads that list every 10 s, and
gives them up only if it is empty too. The five minutes stay, so that the restart of an only gateway does not open the gate.

**Cost.** A cluster whose gateways have all died, and are not to return, deploys nothing until they are forgotten.

**What remains (N60).** If one gateway of several is cut off in this way, its requests fail and the fleet is `Healthy`. The leader cannot tell it from one that has died, and holding every deploy for a dead gateway would
be worse. A fix needs the gateway to speak through the store. That was [built later](cut-off-gateways.md). The alert `SluiceRequestsRefused` does fire, from the gateway's own metrics (by reading).

**Tests.** `TestSilentGatewaysAreMissedForAsLongAsAnyIsListed`, and a row of `TestAStepWaitsUntilGatewaysHaveReachedItsTarget` that had demanded the wrong rule.
