# A full-text index without content grew past `limits.cell`

**Found by** an independent tester of the clients (a model).

**How it showed.** Each request inserted one row into an FTS5 table with `content=''`. All 400 got 200, and a cell with a limit of 1 MiB used 11.

**Cause.** The size is checked when the handler returns, and FTS5 holds its words in memory until the commit.

**Fix.** Near the limit, the indexes are flushed first. If their counts of rows and words have risen, the part in use must stay within the limit, or not grow.

| option | why not |
| --- | --- |
| Flush before every check | A deletion writes to the index too, so a full cell could not be emptied. |
| Check the flush as any write is checked, by the file's size | Tried. A merge makes the file larger and the part in use smaller, which is allowed, and later rows fill what it has freed. The cell reached 39 MiB. A table with content was refused at 84% of the limit. |

**Cost.** A few more statements for each write to a cell that has a virtual table and is within 8 MiB of its limit. A merge can leave the file larger than the limit, by 30% in the trials, with the excess free.

**Still open**, as a tester of this fix (a model) showed. Neither has been attempted.

- N52: the check counts words, so edits with as many but longer ones take the index to four or five times the limit.
- N51: a full cell answers 507 to the deletion of all rows of an FTS5 table, as it did before. The index's marks of deletion probably count as growth.

**Test.** `TestAFullTextIndexFillsItsCellAndCanThenBeDeletedFrom` in `internal/node/celldb`.
