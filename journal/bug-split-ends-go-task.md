# K5: A split ended tasks from `Go`, although no cell moved

**Found by** independent testers of partitions and of the code (models).

**How it showed.** A busy cell's range was split. Its tasks' contexts ended, and they could not write.

**Cause.** Such a task's context was derived from the range's tenure, which a split ends. Tasks from `Start` asked again where their cell was.

**Fix.** Both kinds now ask, through `Live.NextTenure`. A cell's life is kept by its name, so a deletion after a split still ends it.
Having the engine pass a context on to the halves would have been exact, but a half that then moves must end only its own cells' tasks.

The first fix asked for one cell after another, so an overloaded cell kept its neighbours' tasks from ending after a move. Several are now
asked for at once, and a slow one gives up its place (`TestBusyCellsDoNotKeepOthersTasksFromEnding`).

**Cost.** A split takes one empty transaction in each cell that has had such a task. After a move, the context ends a moment after the handoff, not within it. A transaction in that moment is told that the cell has moved.

**Test.** `TestATaskOutlastsASplitButNotWhatFollows` in `internal/node/tasks`.
