# N53: Times that are given as arguments sort wrongly

**Found by** an independent tester of the clients (a model).

**How it showed.** Six rising times within a second came back in the order 3, 2, 1, 4, 0, 5, and `at >= ?` with the first found two. A user's text `2027-01-08T05:00:00Z` in a `VARCHAR` column could not be scanned into a named string type.

**Cause.** Values are those of the SQLite library's driver. It stores a time as RFC 3339 without trailing zeros, and `Z` sorts after the point and the digits. It reads such a text as a time from any column that is not `TEXT`.

**Open.** Cells hold such texts already, and a rollback writes more. No change was built, as each one gives released apps other wrong answers. The manual now states the form, and what to do.

| option | why not |
| --- | --- |
| Store a fixed number of digits | `at = ?` would miss every earlier row, and a unique time could be inserted twice. Only the same text equals the old one. |
| Compare such texts as times | It changes the order of indexes that exist, which then are corrupt, also for any other reader of an export. |
| Read a time only from a column of a time's type | Apps that scan `max(at)`, or a `VARCHAR`, into a `time.Time` would fail. A driver of Go 1.26 is not told what a value is scanned into. |

**Test.** `test/known/library/times_compare_wrongly.py`, which is expected to fail.
