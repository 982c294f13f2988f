# One missing or cut table kept `sluice store` from starting

**Found by** an independent tester of the core (a model).

**How it showed.** A table that had only second copies lost its last 100 bytes. The store exited at every start with "object size mismatch", so every fleet was down.

**Cause.** Pebble compares each table's length with its manifest before the mender exists.

**Fix.** If Pebble refuses the index, the store reads the manifest without that check. If the tables that do not fit have only first copies, or only second ones, each gets its length back, and is then mended like any corrupt table.

A table of small bodies has no other copy, and tables of both copies may have the same entries. Mending would give those up for good, though the files may only be missing from a copy that was not finished.
So the store still does not start then. It names the files and their lengths, and says how to give them up.

**Rejected.** Only turning Pebble's check off. Every missing table would then be given up unasked.

**Cost.** None for a sound index. The manifest is read through `DebugCurrentVersion`, since `SSTables` fails if a file is missing. Pebble means that call for debugging, so a new version may take it away.

**Tests.** `TestATableOfOneCopyThatIsMissingOrCutLosesNothing` and `TestAMissingTableWithTheOnlyCopyIsNamedAndCanBePutBack`.
