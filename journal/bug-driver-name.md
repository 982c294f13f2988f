# M5: An app with another driver named `sqlite3` died at its start

**Found by** an independent tester of the library (a model).

**How it showed.** An app that imported GORM's default SQLite driver panicked with "Register called twice for driver sqlite3".

**Cause.** Sluice used the SQLite library's `driver` package for its conversions between Go's values and SQLite's, and that registers the name when it is loaded.

**Fix.** Sluice binds and reads values itself. This was put off once, because every query depends on the details, such as which texts become times. So a test gives
both the same values in columns of 15 declared types, and compares all that an app can learn of them.

One difference is meant. The library's driver says that any column declared `INTEGER` or `TEXT` has no `NULL`. Sluice says so only of one that forbids it.

| option | why not |
| --- | --- |
| The library's linker flag | Each app must know of it. |
| Take the name back after it is registered | GORM's default driver is loaded first, so the panic comes before any of Sluice's code runs. |
| Clear the name with `go:linkname` before that package is loaded | It breaks apps that use that driver themselves, under that name. |

**Cost.** An app that opens files of its own with `sql.Open("sqlite3", …)` must import a driver for that.

**Tests.** `TestTheLibraryRegistersNoDriver`, and `TestValuesAreThoseOfTheLibrarysDriver` in `internal/node/celldb`.
