# K5.5: A release without `OnClose` made a cell forget that one was due

**Found** while [N74](bug-onclose-waits-for-moves-to-end.md) was traced.

**How it showed.** A socket's gateway died, a release without `OnClose` wrote to the cell, and a release with one followed. The idle cell had not had its call after ten minutes, and had it once it was used.

**Cause.** Each commit of such a release cleared `OwesClose`, by which a holder finds the cell.

**Fix.** Such a release leaves the mark as it is, and wakes no cell for it.

**Cost.** The next release with `OnClose` visits each marked cell once, even if its sockets have gone. A program that was built with 0.4.0 still clears the mark.

**Test.** `TestOnCloseRunsInAnIdleCellAfterAWriteByAReleaseWithoutIt`.
