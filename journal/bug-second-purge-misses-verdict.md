# A second purge left a name in a verdict

**Found by** an independent tester of the product's guards (a model). A verdict ended `in cells such as "a", "b", "c"`. After `a` was purged, no purge could take out `b` or `c`, though each exited 0.

**Cause.** The first purge writes `(purged)` without quotes, and the pattern that finds the list took only quoted names.

**Fix.** The pattern takes both. Keeping a verdict's cells in a field of their own was considered and not built: stored verdicts and events would still need the pattern.

**Test.** `TestAVerdictsCellsCanBePurgedInAnyOrder`.
