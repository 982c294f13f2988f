# A restore took cells that a release had only emitted from

**Found by** an independent tester of work across cells (a model).

**How it showed.** Release 2 filled an index by `Emit` from 21 cells, and harmed one. `--before-release 2` took all 21, and 20 lost a later edit. With `--skip-later-writes`, a later `Emit` kept a harmed cell from being restored.

**Cause.** `Emit` marked its commit as a change to the app's data, as a timer or a letter does. But no restore takes an entry back.

**Fix.** It no longer marks it. A reader of the code (a model) suspected the same of an `UPDATE` that changes nothing, and that was so in a timer, beside an `Emit`, and in any cell with FTS5.
Such an update is told by its pages, which Sluice's own writes also changed. Those are now flushed apart, unwatched, and a virtual table is flushed before the pages are judged. A migration's updates are now judged by their pages too.
After such a flush, a `ROLLBACK TO` writes the first page, whose stored cookie had been taken for the committed one. A tester (a model) showed that a dropped table then went unseen, so the cookie is now noted as a transaction begins.

**Cost and limits.** Until a handler has changed something, each of Sluice's writes in it copies its pages once more. Stored commits keep their labels.

**Pages were the wrong measure (DATA3).** A tester (a model) showed that a trigger which indexes a row again moves bytes, and that a first `ANALYZE` passed for a change of schema. Statistics no longer count.

**An attempt that was undone.** An update was judged by its values, through SQLite's pre-update hook, and a full-text index by the documents that went in and out. A tester (a model) found two worse bugs in that.
An update of a small column beside a large value ran out of memory: by reading, SQLite copies the row before its size can be asked. And a restore missed a cell whose trigger had put other words in an index without content, which keeps only a count of each document's words. That is now a case of `TestOnlyARealChangeIsTheAppsWrite`.
To compare the states during the restore was rejected, since its plan would have to read every cell twice.

**Left.** An idle write still counts if bytes move, or if Sluice writes while the app has a cursor open.
There the cell is taken, since to leave a harmed one would be silent. `TestDATA3AnIdleUpdateOfAFullTextTableIsNoChange` shows it.

**Test.** `TestARestoreTakesOnlyTheCellsThatTheReleaseChanged`, `TestSluicesOwnWritesNeitherHideTheAppsNorPassForThem` and `TestOnlyARealChangeIsTheAppsWrite`.
