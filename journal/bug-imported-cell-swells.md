# H6: A shrink or an export swelled an imported cell

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One GET grew an imported cell from 6 to 10 MB, past its limit, and every write got 507. Its export was too large to import.

**Cause.** `VACUUM INTO` takes the page size that was last asked for, and each connection asks for 1,024 bytes. A row of 520 bytes then has a page to itself.

**Fix.** A rebuild asks for the file's own page size. A cell that has swollen already stays as it is.

**Cost.** A small file with large pages no longer gets smaller pages.

**Test.** `TestNeitherAnExportNorAShrinkGrowsACell` in `internal/node/celldb`.
