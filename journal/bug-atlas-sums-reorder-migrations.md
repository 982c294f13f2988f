# An `atlas.sum` reordered another tool's migrations

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A folder of golang-migrate ran as 1, 20260101120000, 2, 3, and cells got wrong rows. 0.4.0 ran it by number.

**Cause.** [The fix](bug-folder-of-migrations-runs-otherwise.md) that follows a tool's own list believed Atlas's, which also covers folders that another tool runs by number.

**Fix.** Where the two orders differ, the folder is refused. To go by the numbers was rejected, since the folder does not say which tool runs it.

**Cost.** Such a folder must be embedded without its `atlas.sum`, or renamed.

**Test.** `TestAtlasSumsDoNotReorderAnotherToolsFolder`.
