# A large cell's backfill ran twice at once

**Found by** an independent tester of earlier bugs (a model). A busy cell of 400 MB moved to a release with a backfill. Its node passed its memory limit, and in some runs the release got a verdict.

**Cause.** A cell that is written just before its move is [tried by its taker](bug-check-stops-before-the-move.md), on a copy. Its next request migrated the cell itself at the same time.

**Fix.** For a cell of over 8 MiB, the taker first migrates the cell itself, in its turn. That replaces the trial of the migrations, and `App.Check` gets its copy afterwards.

**Test:** `TestALargeLatecomersCopyIsMigratedOnlyAfterTheCell`, which failed before. The tester's script did not show the bug in the one run before the fix.

**Cost:** such a cell is migrated at its move, and not at its next request. One backfill's memory is [still unbounded](large-reads.md).
