# H12: The status never mentioned a letter that could not be delivered

**Found by** a search of other systems' bug reports (a model).

**How it showed.** A letter failed for good, and the status and events said nothing.

**Cause.** Work that no user waits for does not count against health, and so was not shown at all.

**Fix.** The status names the node on which a timer, mail or task last failed, for as long as that can be waiting for its next try. The health stays as it is.

**What remains:** a new release does not try such work at once, so it can wait for up to ten minutes after the fix. Only the cell's own database says that a timer is waiting
because it failed, so a node would have to open every cell that has a timer in the next ten minutes. That was not built.

**Tests:** `TestHealthFollowsWhatUsersGet`.
