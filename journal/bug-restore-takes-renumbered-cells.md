# A restore took cells whose rows were only numbered afresh (UNDO1)

**Found by** a tester (a model).

**How it showed.** After a sound rebuild of a table, an idle upsert or an idle `REPLACE`, `--before-release` took every such cell, and each lost its later writes.

**Cause.** The comparison read every table with its rowids, `sqlite_sequence` included.

**Fix.** Counters are compared by name, and may rise. The same rows under other hidden rowids [leave the cell, and name it](what-a-restore-can-tell.md).

**Cost and limits.** A cell in which a release changed only rowids is no longer taken without `--include-unknown`, unless a full-text index reads the table by them.

**Test.** `TestATableDiffersOnlyIfItsRowsDo`, `TestNumbersThatAnAppReliesOnCount` and `TestARestoreLeavesACellWhoseRowsAreOnlyNumberedAfresh`.
