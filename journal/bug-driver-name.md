# M5: An app with another driver named `sqlite3` dies at its start (open)

**Found by** an independent tester of the library (a model).

**How it showed.** An app that imported GORM's default SQLite driver panicked with "Register called twice for driver sqlite3".

**Cause.** Sluice uses the SQLite library's `driver` package for its conversions between Go's values and SQLite's, and that registers the name when it is loaded.

**Not fixed.** The manual gives the library's linker flag, with which nothing is registered.

| option | why not |
| --- | --- |
| Write the conversions anew | Every query depends on their details, such as which texts become times. A slip there is a wrong answer, and this bug is a loud failure at the start. |
| Take the name back after it is registered | GORM's default driver is loaded first, so the panic comes before any of Sluice's code runs. |
| Clear the name with `go:linkname` before that package is loaded | It breaks apps that use that driver themselves, under that name. |
