# The export of a nearly full cell with a full-text index could not be imported

**Found by** an independent tester of the operator's tools (a model). No release had the bug.

**How it showed.** A cell of 2.01 MB, within its 2 MiB, exported as 2.27 MB.

**Cause.** An export rewrites the index after it has rebuilt the file, and kept the pages that this freed.

**Fix.** An export that then has free pages is rebuilt again. Cleaning before the first rebuild was ruled out: that edits the list of free pages, and a cell in which
the list is corrupt could no longer be exported. A backup keeps such pages, zeroed, since its pages must keep their places, and its restore does not refuse it for them.

**Cost.** Such an export copies the cell twice more, and takes its size once more on the node's disk.

**Test.** `TestAnExportKeepsNoPagesThatItsCleaningFreed` in `internal/node/celldb`.
