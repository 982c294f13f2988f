# N53: Times that are given as arguments sort wrongly

**Found by** an independent tester of the clients (a model).

**How it showed.** Six rising times within a second came back in the order 3, 2, 1, 4, 0, 5, and `at >= ?` with the first found two. A user's text `2027-01-08T05:00:00Z` in a `VARCHAR` column could not be scanned into a named string type.

**Cause.** Values are those of the SQLite library's driver. It stores a time as RFC 3339 without trailing zeros, and `Z` sorts after the point and the digits. It reads such a text as a time from any column that is not `TEXT`.

**Why it stayed open at first.** Cells hold such texts already, and a rollback writes more. Each change for all cells gives released apps other wrong answers:

| option | why not |
| --- | --- |
| Store a fixed number of digits | `at = ?` would miss every earlier row, and a unique time could be inserted twice. Only the same text equals the old one. |
| Compare such texts as times | It changes the order of indexes that exist, which then are corrupt, also for any other reader of an export. |
| Read a time only from a column of a time's type | Apps that scan `max(at)`, or a `VARCHAR`, into a `time.Time` would fail. A driver of Go 1.26 is not told what a value is scanned into. |

**Fix.** There are two forms. The fixed one is UTC with nine decimals, and is read as a time only from a column of a time's type. A cell keeps the form that its rows have.

| where the form is kept | verdict |
| --- | --- |
| In the app, as a field | A rebuild of the same source would change the form under old rows, unless the old form stayed the default for ever. |
| In the fleet alone | It is wrong for a backup that is restored into a new fleet, for an import from another fleet, and for a new fleet that first runs a program of 0.3.0. A setting also cannot change together with the rows. |
| In each cell's header | It is lost in an export, and `application_id` is both users' and in use. |
| In each cell, as a view that has no page | Chosen. It goes wherever the bytes go, and survives `.dump`. The fleet only says what a new cell gets, and a preview copies that. |

So moving is a migration, which rewrites the rows and sets the form in one commit, and a rollback keeps both. The same pragma lets an app that relies on the old way of reading keep it in new fleets and in `sluicetest`.

Another program's file gets the form of a new cell. If its columns of times hold another driver's form, equality would miss without a word, so the import is refused with the statement that converts them.
To convert them unasked would fire the file's triggers and drop its zones.

That check first let any text without a zone pass, for the sake of `CURRENT_TIMESTAMP`. An independent tester (a model) then imported Django's times, and `at > ?` found none. Now only a column whose default
writes such texts may have them. The refusal also named only the first column, which left the others unconverted.

**Both forms in one fleet.** A new fleet gave new cells `fixed` beside cells that an app of 0.3.0 had made, or that came from an older backup. The same query then answered differently by cell.
To refuse such a backup would have made a recovery wait for a change to the app. So the fleet takes the form: the gate for formats notes a program of protocol 4 before that gets a cell,
and a backup names its fleet's form, which running nodes hear with the notice that holds their timers. Only a fleet that already has cells of the other form refuses.

An export at first kept its form, which was a third way to have both. To convert it unasked is not safe, since an app may have bound times into a `TEXT` column, beside users' texts that only look like times.
So an export with no such text takes its fleet's form, and any other is refused with a migration for the app's author to check. That migration then converts every later import too.

**A wrong idea.** Reading any text of the fixed form as a time would have kept `max(at)` scannable into a `time.Time`. But `database/sql` drops trailing zeros when it makes a string of a time, so a user's text of that form would have been changed.

**An older fleet is moved at its next program (K2.6).** Only its author knows which texts are times, so Sluice cannot move it unasked. But nothing made the author move it, and its times sorted wrongly for good.
Now the leader refuses a new Go program there until a migration sets the form, and prints that migration. TypeScript binds no times, so it is not asked. A rollback, a change of settings and a running node are never refused.

| option | verdict |
| --- | --- |
| Print only the pragma | Old rows would stay in the other form, so `at = ?` would miss them. The node tries the migrations on an empty database, and the refusal has an `UPDATE` for each column of a time's type. |
| Convert every value of those columns | A default of `CURRENT_TIMESTAMP` goes on writing SQLite's form, and would no longer sort among its own earlier values. Only texts with a `T` are converted. |
| Delete the `given` form, as first planned | A backup of an older fleet, a forced deploy and an app that chose `given` under 0.5.0 all still have such cells, and their rows must stay readable. It is a few lines, so it stays. |
| Refuse every new program | After the upgrade of a stopped cluster, every old fleet would stay down until its app was edited, also one that has never stored a time. So a fleet that is down takes a program with no column of a time's type, and asks at the next. |

**Tests.** Those in `internal/node/celldb/times_test.go`, and `TestANewFleetStoresTimesThatSort` in `test/e2e`. `TestAFleetWithTheOlderFormOfTimesIsMovedAtItsNextProgram` in `test/upgrade` begins with a real cluster of 0.3.0, and deploys the text that the refusal prints.
