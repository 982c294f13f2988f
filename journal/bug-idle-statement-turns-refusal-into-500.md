# A 409 became a 500 after a statement that changed nothing (SQL9)

**Found by** a tester of the library's rules (a model).

**How it showed.** A handler began with an `INSERT OR IGNORE` of a row that was there. Its asynchronous transaction then failed, and its 409 became a 500. A caught failure of a `SELECT` did the same.

**Cause.** The guest counted as a write each statement that could write, and each that failed.

**Fix.** The node says whether a statement has changed anything, by SQLite's count of changed rows. A script still counts, and so does any writing statement in a handler that has changed the schema.
A failure that has left nothing has one more flag, which older bundles do not read.

**A wrong step.** The first version read that flag if the buffer had a byte left. Replies share one buffer, so it read an earlier reply's byte, and half of a failed script was saved under a 409. It now goes by the frame's length.

**Test.** The cases `idle`, `failedread`, `failedwrite`, `orfail`, `firstrow` and `table` of `TestAnAsynchronousSavepointThatFailsUndoesItsWholeEvent`.
