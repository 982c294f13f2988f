# FLOW9: A suspended cell's run went on killing nodes

**Found by** a tester (a model) of runs.

**How it showed.** One step killed its node. The cell was suspended after the second death, but the step killed seven nodes in a minute.

**Cause.** Only a transaction of the app's asked whether its cell was suspended, and a leg begins in one of Sluice's own.

**Fix.** A leg that is due in a suspended cell waits for the end of the suspension.

**Test.** `TestNoLegBeginsInASuspendedCell`.
