# B17: A step followed an abandoned order, and a deposed leader's orders had effects

**Found by** a seed of the simulation, and an independent tester who read the code (a model).

**How it showed.** A step began on reports that were older than the last move.

**Cause.** A node counted as at rest while an order could still be on its way. The leader's epoch was checked below code that had effects.

**Fix.** A request for a report withdraws earlier orders, and the report counts those that still run. The epoch is checked where calls are mounted.
The options are in [withdrawn-orders.md](withdrawn-orders.md).

**Tests.** `TestNoStepFollowsAnAbandonedHandoffOnOlderReports` in `internal/sim`, `TestADeposedLeadersCallsHaveNoEffect` in `internal/node`.
