# R14: An old pause kept a fleet down after an upgrade

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With a pause set before the upgrade from aa98192, no old node could start, and the deploy that brings the fleet back waited.

**Cause.** Any pause kept a release from counting as broken, and closed the gate on rescues.

**Fix.** The record has the release at which the pause was set. One from before the newest release holds its steps, but not the cells that nothing else can serve. A pause of the newest
release still holds those, since a migration cannot be taken back. A pause without the number is of the release that was the newest when this version found it.

An independent tester of these fixes (a model) found that a secret, set during a pause, made the pause count as old, so that the paused program could be given every cell.
The pause now goes with the program (`TestAPauseOfAProgramOutlastsAChangeOfItsSettings`).

**Tests:** transcript 91.
