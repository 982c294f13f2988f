# A release whose baseline was lost passed its minute unjudged

**Found by** a developer (a model), by reading. In the simulation, with the baseline removed and the leader killed, a release that crashed on every request was settled.

**Cause.** No baseline meant both "there was no earlier release" and "nothing is known of it", and either ended the trial.

**Fix.** The record now says that a baseline is lost, and the minute runs. Crashes and failed checks need no baseline, and are verdicts. Anything else that would be one keeps the release on trial until it passes, or the next release is made.

Judging against a flawless predecessor would condemn a release for faults that it inherited, which transcript 59 forbids.

**Tests:** `TestACrashIsAVerdictWithoutABaseline` and `TestAReleaseThatFailsWithoutABaselineStaysOnTrial`.

**Cost:** one field in the record, which a leader of 0.4.0 would take for a flawless baseline. Slowness cannot be judged without a baseline.
