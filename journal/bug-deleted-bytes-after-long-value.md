# J28: A long value kept the bytes of rows that its transaction had deleted

**Found by** the project's own random test, and listed as a broken promise by an independent reader of the journal (a model).

**How it showed.** A transaction deleted a row and wrote a long value. Up to a page of the deleted row stayed in the cell until that value went.

**Cause.** Freed pages are zeroed after the commit. One that is taken again before that is not free then, and SQLite writes only as much of a value's last page as it needs.

**Fix.** After the commit, the long values of each written b-tree page are followed through written pages, and the rest of the last is zeroed.
The danger is a stale cell that points into another value. So free pages are zeroed first, the page must end its chain and be no trunk, and it keeps the
most that any cell claims. Beyond the test, 4,500 random transactions with values of up to 1.4 MB, savepoints and each kind of `auto_vacuum`
left no marker and damaged no row. `secure_delete=ON` was again ruled out, since a full cell could then not be emptied.

**Not mended.** Bytes that earlier versions left stay until their value goes. They reach no export.

**Cost.** A commit that writes the end of a long value reads the cell headers of its written pages.

**Test.** `TestLongValuesKeepNothingOfDeletedRows` in `internal/node/celldb`.
