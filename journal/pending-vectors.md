# vec1 writes later than its statement

**Problem.** `vec1` holds the new entries of an index in memory, and writes them when a savepoint begins or ends. It does not write them before a search or a rebuild, and it does not put SQLite's last rowid back.
That gave [wrong ids](bug-vector-index-changes-last-rowid.md), [lost vectors](bug-rebuild-after-write-loses-vectors.md) and [searches that miss](bug-search-misses-own-vectors.md).

**Rule.** No statement can tell that an entry is held back.

| option | outcome |
| --- | --- |
| `SAVEPOINT f; RELEASE f` after each statement that writes | In a prototype on bare SQLite it mended the search and the rebuild, and 2,000 inserts took 82 ms against 68. It did not mend the ids, since a trigger's flush is inside the statement. Nor could it help a statement that writes and searches, or one whose `RETURNING` rows are still being read. |
| that, and refuse triggers that write a vector table | It would break the usual way to keep an index beside a table. |
| wrap the module's methods | chosen |

We had thought that a compiled module could not be wrapped. But the driver's extensions are Go that was translated from WebAssembly. The module calls `sqlite3_create_module_v2` through an interface that we supply,
and its methods are entries in a slice of functions. `guardedVectors` reads their places from SQLite's documented `sqlite3_module`, and replaces them. It knows nothing of the module's own structures.

- One table at a time may hold entries. They are written before a search, a check, a command, an update, a deletion, a drop, a rename, or a write to another table.
- So a run of inserts is still written together. We did not time it.
- A savepoint calls the module only for the table that holds entries. That also [lets a table be dropped](bug-vector-table-cannot-be-dropped.md).
- If writing the entries fails, or a command fails after it has changed rows, the transaction fails.

**Cost.** The driver calls its table of functions an internal detail. If a new version changes that, the build or the tests below fail.

**Test.** `TestNoStatementCanTellThatAVectorTableHoldsEntriesBack` compares rowids, counts of changes and searches with those of a plain table, after every statement. It draws inserts with each `OR` clause, triggers, failing statements, savepoints,
rebuilds and renames, for five kinds of index. It runs 25 transactions for each, and passed once with 1,500. It found that a rename showed the module's own updates as the statement's changes.
