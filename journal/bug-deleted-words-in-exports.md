# B12: Words of deleted rows were in exports and backups

**Found by** an independent tester (a model).

**How it showed.** A row of an FTS5 table was deleted, and its words were in both.

**Cause.** FTS5 records a deletion by adding the words again, in rows that are live to SQLite.

**Fix.** A copy's indexes are rewritten on its way out, and a live cell's within 13 hours. The options are in [deleted-words.md](deleted-words.md).

**Cost and limits.** A cell that deletes all day rewrites its indexes twice a day.

**Test.** `TestDeletedWordsAreInNoExportOrBackup` in `internal/node/celldb`.
