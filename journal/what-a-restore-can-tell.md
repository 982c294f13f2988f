# A restore takes a cell, leaves it, or says that it cannot tell

**Problem.** `--before-release` compared the states on either side of a release's writes, and had two answers. Each doubt was settled one way or the other, and testers (models) found a loss on both sides:
cells that were taken for nothing, with their later writes (UNDO1, DATA3), and harmed cells that were left without a word (UNDO2, DATA3).

**Rule.** A comparison has three answers: `Same`, `Different` and `Unsure`. An unsure cell is left and named, and `--include-unknown` takes it. If the cell goes back anyway, it goes back over its unsure steps too, as far as that costs nobody else's write.

## Numbers that SQLite gives out

| option | verdict |
| --- | --- |
| Never compare a hidden rowid | An index without content, or an app that stores `rowid`, breaks under a rebuild. That would be silent. |
| Always compare it | This was the bug. |
| Sort both tables by all columns | It needs memory for the whole table. |
| **Read in step. If that fails in a table with a hidden rowid, compare sums of the rows' hashes** | Chosen. Equal sums are `Unsure`. A table that an external-content index reads by rowid keeps it as a column. |

A counter of `AUTOINCREMENT` that has risen is no change, unless [it has leapt](bug-spent-counter-passes-for-no-change.md). One that a handler has lowered is a change. One that a migration has lowered is `Unsure`, since every rebuild does so after the last row was deleted.

## Timers and tasks

A timer that has run and one that was cancelled leave the same states. The old rule guessed by the due time, and was wrong for a failing timer, for the last 3 s, and under a fast clock.

| option | verdict |
| --- | --- |
| Go by the time of the next try, as the tester proposed | A new release hastens every failed timer, so one can run long before its stored time. |
| A new field in the commit's head | A program of 0.6.0 refuses it, so there could be no rollback. |
| Mark each commit that has run a timer, or each that has not cancelled one | It splits steps, or adds bytes to every write. |
| **Mark a commit that cancels, in the field that only a restore uses** | Chosen. 0.6.0 reads and keeps that field whoever made the commit. |

**A wrong guess.** The mark was first the number 1, since 0.6.0 seemed to use the field only for a restore's commit. But its `--at` reads the field of the first commit that differs, whoever made it, and would have taken that for a restore and left the cell. So the marks are counts that no history reaches.

A stored commit has no such mark. So the run is halved until the step that ended the work is found. Upkeep ran it. A step that `Cancels`, or is over a minute early, cancelled it. Any other is `Unsure`.
That names a cell whose timer ran in the same second as an idle write that moved bytes, which used to pass in silence.

## An earlier release's backfill

A cold cell runs two releases' migrations in one commit. The comparison runs the earlier one again, and `unixepoch()` then differs.

| option | verdict |
| --- | --- |
| Commit each release's migrations apart, as the tester proposed | It does nothing for stored commits, and foreign keys are checked only after the last migration. |
| Doubt every column that the earlier migration writes | A release that blanks a column which was soundly backfilled would only be named. |
| Run it twice, and see what differs | Two runs in one second agree on the time. |
| **Run it twice, with SQLite's clock 400 days apart** | Chosen. Columns that differ are left out of a second comparison, whose best answer is `Unsure`. |

## Cost

No request waits for any of this. A commit that cancels has nine more bytes, and does not share a step with one that does not. A harmed table with a hidden rowid is now read whole, where the first row that differed used to end it.
A harmed cold cell runs the earlier migrations up to four times. None of that was timed.

## What is left

A state that SQLite calls corrupt, or in which an earlier migration now fails with a plain error, still takes its cell. A table whose rows an earlier migration picks by the time is not compared at all, so harm to it is only named.
