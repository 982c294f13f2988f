# DATA12: `fleet query --at` answered with the present

**Found by** an independent tester of work across cells (a model).

**How it showed.** While the query read a cell, its user wrote to it and a neighbour was purged. The command exited 0 with the later row.

**Cause.** A cell with no commit since the time is read from its image. The purge deleted the image's packs, and the fallback took a snapshot of the present.

**Fix.** With `--at`, the fallback reads the cell's past. If that fails too, the page is tried again or the cell is named.

**Test.** `TestAQueryOfThePastNeverFallsBackOnThePresent`.
