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
To compare the states during the restore was rejected, since its plan would have to read every cell twice. That was wrong: only a cell that would lose later writes needs it.

**The rule: origins only nominate a cell.** If going back would lose later writes, the plan compares the states on either side of the release's run of writes. Equal states clear the run, and the cell is decided again.
So a cell with an idle write, an operator's repair and then a real write now keeps the repair. This costs requests nothing, and works on commits that are already stored.

| what is compared | why |
| --- | --- |
| The schema, and each table's rows with their rowids, by SHA-256 | The first table that differs ends the comparison. |
| Each full-text index's words, through `fts5vocab` | It sees an index without content, which sank the hook. |
| Each R*Tree's entries | Its nodes move as an index's segments do. |
| Sluice's own tables, except a list of those that are upkeep | A new feature's table then counts until somebody says otherwise. |
| Across a migration, only the tables and columns that the cell had | A backfill of a new column fires the trigger that indexes each row again. Such a cell is now `schema-only`. |

A prototype of the digest was right in all 25 existing cases and in 8 new ones, of which pages got 4 wrong. It compared whole schemas, so any release with a migration would have differed.
The first version here compared all timers, and took every cell that had called `Emit`: the feed keeps a timer of its own.

To compare each step alone would read a cell twice for every second in which it was written. A run needs two reads, and has nobody else's write inside it, so nothing is lost by taking it whole.

**Cost.** Up to two reads of each cell that would be taken, at the pace of restores. It was not timed. A state that cannot be read or compared takes the cell, and a failure of the store repeats the order.

**Three holes,** which a tester of this (a model) found. Each has a test that failed.

| hole | mend |
| --- | --- |
| Only a cell with later writes was compared. One without was planned, and lost what its user wrote before its turn came. | Every cell that would be taken is compared. To compare at its turn would read less, but its letters are planned by then. Rows are now read in step, so a harmed cell is read only up to the first that differs. |
| A run that began with a migration was compared without its indexes and triggers. So a handler that dropped a trigger a minute later left the cell `schema-only`. | A step that migrates is a run of its own. Within that step, such a handler's cell is still only listed. |
| An app's tables `words_node` and `words_parent`, beside a full-text table `words`, passed for an R*Tree's, and were not compared. | SQLite must call them shadow tables. |

**What no comparison can show (DATA3).** A timer that has run and a due timer that the release has cancelled leave the same two states, and the same origin. A new field in the origin would make a commit unreadable to 0.5.0.
To note each timer that runs in the cell itself would cost every such commit a page, and not help with stored ones. So at first the cell was taken and marked, since to leave a harmed one would be silent.
The same went for an idle write that shared a step with a migration's backfill. Two rules have since ended both.

**Rule: a timer whose time had come has run.** That first choice was inconsistent. A timer whose callback does nothing has never been the release's write, and leaves the same two states as one that is cancelled while it is due.
So timers and tasks are compared apart from the rows. One that was due when the run began may be gone, or be postponed by a failure. Any other difference takes the cell.
A run is cut where the next timer falls due, so one that was cancelled an hour early cannot pass for one that ran. A task's record is only ever ended by Sluice.

| option | verdict |
| --- | --- |
| Say in the origin whether the app touched a timer | 0.5.0 refuses a commit with a new field, and stored commits lack it. |
| Count cancellations in a table of the cell | It is exact only for new programs, and gives cells a table for a window of seconds. |
| Stamp a timer's commit no earlier than its due time | A host's clock may be a minute ahead. The cell's later writes would then be stamped in the future, and `--at` would drop them. |
| **Go by the due time** | Chosen. It works on stored commits. |

Stamps are in seconds, and a timer goes by its host's clock, so "due" begins 2 to 3 s early. A cancellation in those seconds, with no other change, leaves the cell. On a host that is further ahead, a timer's run passes for a cancellation, and the cell is taken as before.

**Rule: a migration that touches rows has a commit of its own.** The state between it and the app's write is then stored, and each is compared by itself. Apps with `OnAsk` already migrated so.
Whether a migration touches rows is known only once it has run. So a node's first such cell runs it twice, and the rest know beforehand. Each of those cells has one more commit, for which nothing waits apart. That was not timed.

| option | verdict |
| --- | --- |
| Apply the release's migration to the earlier state | After a rollback no node has it. |
| Let any value in a new column pass for the backfill's | A handler's first wrong write to that column would stay, silently. |
| Commit every migration apart | It would add a commit for each cell in the commonest rollout, which only adds a column. |

**What is left.** A program of 0.5.0 commits both together. Take one run in which the migration wrote a value and the handler was idle, and one in which the handler wrote that value.
Their states and origins are equal, and only the migration's text, which the fleet does not keep, tells them apart. So the cell is taken, since to leave a harmed one would be silent.
A cell that the request makes is also migrated in its commit, or a request that fails would leave a cell. If the release's migration seeds rows there, and its handler writes, the cell counts as the release's. That is a choice, and no proof.

**A second reader (a model)** checked that. It holds for what nodes have. The program has the text for as long as the fleet keeps it, but to run that again would settle only a migration that repeats.
On real processes, 900 cells met a backfill while three nodes were killed. Each request was applied once, and the restore took just the 450 whose handlers had changed a value.
In node tests, a full cell, a full fleet and a failing migration got the same answers with one commit as with two.

**A wrong guess.** I first gave up on a cold cell that runs an earlier release's migration in the same commit, since no stored state lies between the two. But the node has that migration, and applies it to its copy of the earlier state.
If it is not repeatable, the states differ, and the cell is taken.

**Test.** `TestWorkThatRunsBesideAnIdleWriteIsNoChange`, `TestARestoreCostsNoLaterWriteForAWriteThatChangedNoValue`, `TestARestoreComparesValuesAcrossTheReleasesMigrations`, `TestValuesAreTheSameWhereverTheirBytesLie`, `TestARestoreTakesOnlyTheCellsThatTheReleaseChanged`, `TestSluicesOwnWritesNeitherHideTheAppsNorPassForThem` and `TestOnlyARealChangeIsTheAppsWrite`.

**A rollback's count compares no values.** It used the restore's own plan, which now opens two past states of every written cell. By reading, that would load the nodes just after a rollback, and use up the count's 3 s.
So it goes by the commits alone, as before, and may count a cell that the restore then leaves.
