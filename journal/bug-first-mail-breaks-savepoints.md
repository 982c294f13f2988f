# H7: A cell's first mail, timer or task broke a savepoint under an open query

**Found by** an independent tester of the library (a model).

**How it showed.** A handler looped over rows, and rolled back to a savepoint for some. In the transaction that sent or got the cell's first
letter, the query failed with "abort due to ROLLBACK". The failure undid the new table, so each retry failed too, and later mail waited.

**Cause.** Sluice makes its tables when they are first needed, in the app's transaction. After a change of schema, `ROLLBACK TO` aborts all open queries.

**Fix.** If the app meets that error after Sluice has made tables, the session is thrown away and the handler runs again, with the tables made
and committed to the overlay beforehand. A handler may always run more than once, and the cell still gets one commit.

| other option | why not |
| --- | --- |
| Give every cell all tables | It makes the smallest cells several times as large. |
| Commit right after making a table | The app may have savepoints and queries open. |
| Always run again after making a table | Every cell's first timer would run its handler twice. |

**Cost.** Such a handler runs twice, once in its cell's life.

**Test.** `TestRollingBackToASavepointLeavesQueriesOpen` in `sluicetest`.
