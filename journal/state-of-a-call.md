# Who owns what during a transaction

Five bugs had one cause: something outlived the savepoint, run, call or cell that it belonged to. Each thing now has one owner.

| lifetime | owner | what |
| --- | --- | --- |
| A savepoint | The database | Timers, mail, sockets, messages, started tasks and a deletion. Go state only points to these, and is checked against them at the end. |
| One run of a statement | `celldb.loan` | Its arguments and its place among its rows. |
| The app's function | `celldb.access` | The `*sql.Tx` and all loans. It takes them back without waiting for `database/sql`. |
| The app's function | `kernel.Call` | The right to call the library. |
| A call | `kernel.Call` | Tasks from `Go`, a refusal, the route and the last answer of a deleted cell. No savepoint undoes these. |
| A session | `celldb.Session` | Written pages, the corrected stamp, and the counts of changed rows. Which features it has touched errs towards yes. |
| A schema | `celldb.conn` | The parsed schema and compiled statements. They pass to another cell only under a key that the connection has checked. |
| One state of one cell | `celldb.conn` | Virtual tables' caches. Each commit of such a cell gives it a new key. |
| One cell | `celldb.conn` | Temporary objects, pragmas and statistics. The connection is closed afterwards. |

An error that the app returns is its code, and stays behind `kernel.appError`.
