# A setting that cures a fault is blamed for it

**Found by** an independent tester (a model), as a lead. It was [mended later](blame-by-comparison.md).

**Cause.** With `--rollback-on-failure`, a verdict in a program's minute is on all its releases. That includes a later change of settings which is doing well at its canary. The fleet goes back to the program before.

**What failed.** Sparing later releases let the cure through. But a setting that cures nothing is no worse than its predecessor, and so holds off the rollback: after two simulated minutes every request still failed.
That is worse, so the change was undone.
