# A fleet restore of larger cells made no progress under repeated kills

**Found by** an independent tester of the operator's tools (a model), whose restore stood at 39% after 200 s. That run's cells are not recorded, so this may not be all of its cause.

**How it showed.** Three nodes had a budget of 2 MB/s, and a node or the leader was killed every 9 s. 600 cells of 100 kB were restored in 73 s. Of 20 cells of 3 MB, only 4 had been restored after 200 s.

**Cause.** A node read up to ten such cells at once, and they shared its budget. So they would all have ended together, after a minute or more, and each kill threw away what all of them had read.

**Fix.** The cells that a node reads at once may need four seconds of its budget together, or else it reads one alone. A kill then wastes that much, or that one cell's. The same 20 cells were then restored in 82 s.

**Options.** Keeping a half-read copy would not outlast the node. Paying for a whole cell first would read it in one burst.

**Cost.** A cell that needs over two seconds of its node's budget is no longer read beside another. One that needs longer than the time between two faults still does not end until they stop, or `rollout.bytesPerSecond` is raised.

**Test.** `TestARestoreThatIsCutShortAgainAndAgainStillEnds`, in `internal/node/restore`.
