# M1: Four corners of SQL

**Found by** an independent tester of the library (a model). The tests are in `internal/node/celldb/access_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `PRAGMA user_version = ''`, the cell applied its migrations again and answered 500. | The driver gives the authorizer the same string for an empty argument and for none. | Once the app has named that pragma, its value is checked after each statement, and put back with the usual refusal. | `TestAnEmptyUserVersionIsRefused` |
| An empty statement, or a comment, got 500 and blamed memory. | SQLite compiles it to nothing, and the driver used that. | It runs as a query with no rows. | `TestTextWithNoStatementDoesNothing` |
| `changes()` counted the rows of a call to the library. | SQLite has one count for each connection. | The app's count is kept across Sluice's own statements. `total_changes()` leaves those out too. | `TestSluicesOwnWritesAreNoChanges` |
| 220 `UNION ALL` terms got 500 and blamed memory. | This build of SQLite has a small stack. | Each connection gets a larger one, as below. | `TestAStatementMayBeAsDeepAsSQLiteAllows`, `TestAStatementThatIsTooDeepSaysSo` |

The first fix for `changes()` forgot the app's count at any script or change of schema, as a second tester (a model) showed. It is now kept until SQLite's
own counts move (`TestChangesOutlastsACallToTheLibraryAndWhatWritesNoRows`). If Sluice's last statement changed no row, a write of no
rows shows only in its text. A `changes()` later in that same script gave the count before it, so such a script now runs one statement at a time (the same test).

A third tester (a model) showed that a change of schema with `ON DELETE` in it passed for such a write, so only a statement's first word counts. [A later fix](bug-migration-counts-an-indexs-rows.md#with-a-trigger) replaced all of this.

At first only the error of the `UNION` terms was mended. A larger stack was thought to need another build of SQLite or the library's private fields, and an overflow in the heap
would overwrite cached pages without a fault. But the library gives an extension both a block of memory and the stack pointer. So each connection takes 256 KiB that way, with a
guard below it that faults when touched. An overflow still undoes the transaction and harms nothing. 500 `INTERSECT` terms, the worst that was tried, need between 160 and 192 KiB.

**Cost.** 288 KiB of address space and one `mprotect` for each connection. Only the pages that a statement reaches take memory.
