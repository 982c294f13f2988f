# A rehearsal excused a cell that it could not read

**Found by** an independent tester (a model), by reading.

**Cause.** After three trials of a cell had come to nothing, its holder tried the same image. If that came to nothing too, for any reason, the cell moved untried. An image whose pack has just been replaced does so, though the cell is sound.

**Fix.** The holder takes a new image, and excuses the cell only if that fails with damage. No release can serve such a cell, and it must not hold a repair. Any other is tried again. [A later fix](bug-damaged-cell-moves-untried.md) has migrations wait for an object that can be put back.

**Tests:** `TestACellIsNotExcusedForAnImageThatHasGoneStale`, which failed before. It was not shown on real processes.

**Cost:** one more listing of the range for each such cell.
