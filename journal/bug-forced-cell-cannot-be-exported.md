# A cell that was imported with `--force` could not be exported

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cell with Android's collation `LOCALIZED` served, but its export failed with "no such collation sequence".

**Cause.** An export is a `VACUUM INTO`, which runs each `CREATE TABLE` again.

**Fix.** If SQLite refuses that, the export copies the pages and zeroes what is unused, as a backup does. Stand-ins for the missing collations and functions were rejected, since they could change an order or a stored value.

**Cost.** Such an export keeps its free pages.

**Test.** `TestACellThatWasForcedInCanBeExported`.
