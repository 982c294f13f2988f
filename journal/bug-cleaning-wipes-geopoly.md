# The cleaning of R*Trees destroyed Geopoly tables

**Found by** an independent tester of the operator's tools (a model). No release had the bug.

**How it showed.** Five seconds after a rebuilt app first used a cell, a Geopoly table gave 8 of its 200 rows. Backups and exports had the same damage.

**Cause.** The cleaning zeroes what follows a node's last entry. It took any virtual table with tables named `_node` and `_parent` for an R*Tree, and worked
the length of an entry out from its columns. Geopoly has those tables and other columns, so live entries counted as unused.

**Fix.** A table is cleaned only if SQLite lists its tables as the module's own, and if its columns are exactly those of an R*Tree or of Geopoly. Anything else is left as it is.

**The same kind.** An app's own table `t_node`, beside a full-text table `t`, was zeroed too, and the first rule mends that. The other code that edits SQLite's structures
was read again against the file format: free pages, gaps in b-tree pages, the ends of long values, and FTS5's list of segments. Nothing was found. Random writes and merges
between the steps of 256 cleanings left whole the indexes of eight more kinds of FTS5 table, such as those with `secure-delete`, trigrams or `tokendata`.

**Cost.** None. **Tests.** `TestACleaningKeepsEveryKindOfTreeWhole` and `TestACleaningLeavesTablesThatOnlyLookLikeAnIndexsOwn` in `internal/node/celldb`.
