# A11: A restore could not say which cells it takes

**Found by** an independent tester (a model).

**How it showed.** It gave only counts, so nobody could see who loses later writes, or choose.

**Cause.** A restore was a time and a cursor, with no list.

**Fix.** It is a saved plan, with `--list`, `--cells-from` and `--skip-later-writes`. The options are in [restore-plans.md](restore-plans.md).

**Cost and limits.** A plan is in the leader's memory, and has at most 5 million cells.

**Test.** `TestARestoreIsListedAndNarrowed` in `test/e2e`.
