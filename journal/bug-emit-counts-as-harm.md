# A restore took cells that a release had only emitted from

**Found by** an independent tester of work across cells (a model).

**How it showed.** Release 2 filled an index by `Emit` from 21 cells, and harmed one. `--before-release 2` took all 21, and 20 lost a later edit. With `--skip-later-writes`, a later `Emit` kept a harmed cell from being restored.

**Cause.** `Emit` marked its commit as a change to the app's data, as a timer or a letter does. But no restore takes an entry back.

**Fix.** It no longer marks it. A reader of the code (a model) suspected the same of an `UPDATE` that changes nothing, and that was so in a timer, beside an `Emit`, and in any cell with FTS5.
Such an update is told by its pages, which Sluice's own writes also changed. Those are now flushed apart, unwatched, and a virtual table is flushed before the pages are judged. A migration's updates are now judged by their pages too.
After such a flush, a `ROLLBACK TO` writes the first page, whose stored cookie had been taken for the committed one. A tester (a model) showed that a dropped table then went unseen, so the cookie is now noted as a transaction begins.

**Cost and limits.** Until a handler has changed something, each of Sluice's writes in it copies its pages once more. Stored commits keep their labels.
An idle update still counts if it moves bytes, as a trigger that indexes the row again does, or if Sluice writes while the app has a cursor open.

**Test.** `TestARestoreTakesOnlyTheCellsThatTheReleaseChanged`, `TestSluicesOwnWritesNeitherHideTheAppsNorPassForThem` and `TestOnlyARealChangeIsTheAppsWrite`.
