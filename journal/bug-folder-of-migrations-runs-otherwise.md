# A folder of migrations ran otherwise than under its own tool

**Found by** two independent testers (models).

**How it showed.** A file that Drizzle's journal does not list ran, and deleted rows. Prisma's and Diesel's dates of two widths ran out of order. SQL in a subfolder ran. A linked folder was skipped. TypeScript garbled Windows-1252 and UTF-16.

**Cause.** One rule stood for every tool: all numbered SQL, in any subfolder, by number. The bundler turned bytes into text before they were decoded.

**Fix.** A tool's own list gives the order, and must agree with the files. Without one, migrations must share a folder and a style of name, and where a tool may sort by text, that order must be the order by number.
All else is refused by name. To follow the tool in silence would have changed the list under fleets that have run it. Drizzle's, Diesel's and dbmate's rules were read in their sources.
A Go program cannot see what `go:embed` left out, so the command that builds one compares `go list` with the folder.
A `TEMP` object, which a later migration saw only in a cell that ran both at once, now [has the later one refused](bug-temp-view-loses-its-table.md).
It stays if a later one uses it without making it: a tester (a model) showed that to drop those broke new cells of an app that had worked. `last_insert_rowid()` carries over for the same reason.

**Cost.** Some folders that 0.4.0 took need a file renamed or moved, and Drizzle's needs `//go:embed all:`.

**Test.** `TestAFolderThatItsToolMayRunOtherwiseIsRefused`, `TestAToolsOwnListSaysWhatRuns`, `TestALinkedFolderOfMigrationsIsRefused`, `TestMigrationsThatGoLeavesOutAreNamed`, `TestSQLIsDecodedOrRefused` and `TestAMigrationLeavesNothingInTheConnection`.
