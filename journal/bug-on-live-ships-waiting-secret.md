# `--on live` took a waiting secret past a manual stage

**Found by** a tester (a model).

**How it showed.** A secret and a setting waited at a manual stage. Their author took the setting back with `--on live`, and all 60 cells had the secret a second later.

**Cause.** `--on live` began with a plain rollback, which keeps secrets that have passed a canary, and has no stages.

**Fix.** It goes back to the live release's own secrets. So the rule that was there already refuses it, unless the order names each secret that it undoes. A plain `rollback` still keeps such a secret, as its manual says.

**Cost.** That refusal now also comes after the canary.

**Test.** `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName`, whose model had looked only at programs and settings.
