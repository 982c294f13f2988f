# A release that never started was started again by each later deploy (SIDE9)

**Found by** a tester (a model) who used Sluice as a newcomer.

**How it showed.** Release 2 threw as it loaded. Releases 3, 4 and 5 each started a node of it, and showed its error in their progress.

**Cause.** The repair tries a release that cannot start beside the next, to learn whether its hosts were at fault. It did so for every release in the record.

**Fix.** It tries only the last release that reached every cell, and those that hold ranges or would get them.

**Cost.** None.

**Tests.** The transcript `release-that-never-started-is-left.txt`.
