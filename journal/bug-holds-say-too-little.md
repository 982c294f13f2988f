# HELD10 and VIEW3: Commands about holds said too little, or too soon

**Found by** three testers (models), on real processes and in a browser.

**How it showed.** `unhold --wait` exited 0 with the group behind. A hold on misspelt names said nothing. A rollback's dialog and dry run did not say that it would drop a queued deploy, or end a hold or a pause.

**Cause.** The wait followed whichever release was under way. Nobody counted the names without a cell. A rollback's side effects were not in its plan.

**Fix.** The wait looks at the group. The holders' census counts the absent names. The plan has the side effects, and the rollback carries out just those.

**Cost.** None.

**Tests.** `TestTheWaitForACatchUpLooksAtTheGroup`, `TestAHoldSaysWhatItKeepsAndOutlastsAPurge` and `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName`.
