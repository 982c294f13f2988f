# An app of 0.4.0 was asked for what it ignores

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a rollback to such an app, `backup restore --replace` stopped half way at a deleted cell whose name was in use again. In an empty fleet, that cell's waiting `delete` was dropped without a word.
The tester once also saw a repeated `fleet import --replace` overwrite later writes.

**Cause.** Its nodes take a deleted cell's entries for an empty file, and know only a cell's last import. Both commands counted on newer nodes.

**Fix.** The leader says whether any holder is outdated, and both commands then refuse before they change anything. With `--force` the restore leaves those entries out, so a recovery need not wait for a build.

**Cost and limits.** Such an app takes no `fleet import --replace` at all. The commands ask once, and do not notice a rollback while they run.

**Test.** `TestAProgramOfTheLastReleaseIsNotAskedWhatItWouldIgnore` in `test/e2e`.
