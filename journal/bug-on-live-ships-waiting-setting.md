# HELD5: `--on live` shipped a waiting setting, or passed a manual stage

**Found by** a tester (a model), on real processes.

**How it showed.** A setting waited at a manual stage, and `secret set --on live --urgent` took it to every cell. A file that dropped an earlier stage, applied with `--on live`, let a release past its manual one.

**Cause.** Only another program counted as a difference from the live release. And unmaking a needless rollback put the old count of stops beside the new stages.

**Fix.** The order [decides first](orders-decide-first.md), and goes back whenever the two releases differ. `--urgent` then needs `--on`.

**Cost.** `--on live` drops a setting that is still rolling out.

**Tests.** `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName`.
