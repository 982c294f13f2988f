# M1: Four corners of SQL

**Found by** an independent tester of the library (a model). The tests are in `internal/node/celldb/access_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `PRAGMA user_version = ''`, the cell applied its migrations again and answered 500. | The driver gives the authorizer the same string for an empty argument and for none. | Once the app has named that pragma, its value is checked after each statement, and put back with the usual refusal. | `TestAnEmptyUserVersionIsRefused` |
| An empty statement, or a comment, got 500 and blamed memory. | SQLite compiles it to nothing, and the driver used that. | It runs as a query with no rows. | `TestTextWithNoStatementDoesNothing` |
| `changes()` counted the rows of a call to the library. | SQLite has one count for each connection. | The app's count is kept across Sluice's own statements. `total_changes()` leaves those out too. | `TestSluicesOwnWritesAreNoChanges` |
| 220 `UNION ALL` terms got 500 and blamed memory. | This build of SQLite has a small stack. | Only the error is mended, and the manual gives the limit. | `TestAStatementThatIsTooDeepSaysSo` |

The first fix for `changes()` forgot the app's count at any script or change of schema, as a second tester (a model) showed. It is now kept until SQLite's
own counts move (`TestChangesOutlastsACallToTheLibraryAndWhatWritesNoRows`). If Sluice's last statement changed no row, a write of no
rows shows only in its text. A `changes()` later in that same script gave the count before it, so such a script now runs one statement at a time (the same test).

A third tester (a model) showed that a change of schema with `ON DELETE` in it passed for such a write, so only a statement's first word counts. [A later fix](bug-migration-counts-an-indexs-rows.md#with-a-trigger) replaced all of this.

A larger stack needs another build of SQLite. Moving the stack into the heap would take the library's private fields, and an overflow there
would overwrite cached pages without a fault. As it is, the transaction is undone and nothing is harmed.

**Cost.** Three more reads of a counter for each of Sluice's statements while the app runs.
