# `--before-release` forgot which releases had been rolled back together

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** Releases 2 and 3 were rolled back together. After 26 more releases, `fleet restore --before-release 2` left the writes of 3, and exited 0.

**Cause.** `RestoreScope` looks for the rollback among the releases that are kept, and took "none found" for "none".

**Fix.** It refuses a release that is no longer kept, unless `--through-release` is given. So do `cell query` and `cell export`, which show the same state.

**Test:** `TestARestoreDoesNotGuessWhatWentWithAReleaseThatIsNoLongerKept`, which failed before.

**Cost:** that is so even if nothing was rolled back. A query or an export of so old a state needs `--at`.
