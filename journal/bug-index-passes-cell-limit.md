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

**Two more faults**, which a tester of this fix (a model) showed.

- N52: the check counted words, so edits with as many but longer ones took the index to four or five times the limit. It is fixed, below.
- N51: a full cell answered 507 to the deletion of all rows. FTS5 writes its marks of deletion during a long statement, and they counted as growth. Now a run that would be refused goes on if its indexes have fewer
  rows, and it has inserted and updated nothing but their marks. The marks take room until a merge, so that cell can stay full until `optimize` or the rewrite of its indexes.

| option | why not |
| --- | --- |
| Hear of all inserted rows from the pre-update hook | Built. With that hook SQLite empties a table row by row, so `DELETE FROM` a large one would pass the bound on a transaction's memory. |
| Run `optimize` before a refusal | Each refused write would rewrite the whole index. |
| Let any transaction that deletes an indexed row go on | It could add anything beside that. |

**A fix of N52, which was undone.** It also checked any flush that took more room, unless the indexes had fewer rows. A tester (a model) showed that a full cell then refused 1,153 of 1,159 deletions whose trigger
indexed a row again without the deleted text. Sparing runs that left fewer words mended that, but not `ON DELETE SET NULL`, after which a trigger indexes the same words again. A cell that cannot delete is worse than one that is too large.

**The fix that stayed** leaves deletions two ways out. A flush with no more words than before is refused only once the cell is a quarter past its limit, and then only if
the indexes have lost no row and the run has deleted no row of the app's own tables. The same edits then took a cell of 1,024 KiB to 1,246, where they had taken it to about 4,100.
A run that deletes one of the app's rows can still index longer words beside that. Deletions from a table without rowids are not heard, so that far past the limit their triggers cannot index a row again.

Near the limit, each run of the app in a cell with virtual tables now reads the indexes' counts first, even for a read. A transaction that deletes more indexed rows than it inserts still counts as a deletion for what it has yet to flush.

**Tests.** `TestLongerWordsFillACellWhichCanThenBeDeletedFrom`, `TestAFullTextIndexFillsItsCellAndCanThenBeDeletedFrom`, `TestAFullCellLetsADeletionShortenAnIndexedRow` and `TestAFullCellLetsAllRowsOfAFullTextIndexBeDeleted` in `internal/node/celldb`.
