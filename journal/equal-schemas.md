# Equal schemas cost the same

**Problem.** Cells shared a parsed schema only if their tables began on the same pages. A later migration puts its table wherever a cell has room, and
[a virtual table](virtual-tables.md) gave each state a fingerprint of its own. Either way, each request parsed the schema and compiled its SQL.

| option | verdict |
| --- | --- |
| `auto_vacuum`, which keeps root pages in order | An earlier prototype. It helps only new cells. |
| Move root pages in each file | Not built. To find a page's parent takes a read of the whole cell, and every old cell would get a commit. |
| Other page numbers in the VFS | Not built. SQLite checks roots against the file's size, and other pages hold pointers that the VFS cannot tell from data. |
| Change the numbers in SQLite's parsed schema and compiled statements | Chosen. No file changes. It depends on SQLite's records, so it runs only on the version that was checked. A test compares each statement with a fresh one. |

FTS5 now gets a true `PRAGMA data_version`, so it reads its segments again as after another connection's write. Its options are part of the fingerprint.
An app that writes `PRAGMA main.data_version` sees a counter that other cells' transactions raise.

An independent tester (a model) then ran random scripts with DDL, options, savepoints and undone transactions on a shared connection and on new ones. Moving the roots gave no difference in 30,000 scripts. FTS5 gave three:

| difference | cause | remedy |
| --- | --- | --- |
| `PRAGMA quick_check` called a sound index corrupt. | FTS5 looks at `data_version` only when a cursor opens or a write begins, so the check used another cell's list of segments. | A connection opens a cursor on each index as it takes a cell. |
| One cell's search used another's rank function. | The option had been set and rolled back to a savepoint. The file was unchanged, but FTS5's memory was not. | The rule that compared the options after each write was replaced. Compiling any write to them now counts as DDL. |
| `rebuild` wrote another count of changes to the options. | It writes the connection's count. | None. The count only tells another connection to read the options again. |

Processor time for a request in `BenchmarkSchemas`, in µs. The versions ran in turn, and 0.3.0's third run passed its time limit. The host was busier during the later runs of the new code.

| schema | 0.3.0 | now |
| --- | --- | --- |
| notes | 76, 74 | 81, 116, 125 |
| and a later table | 189, 189 | 83, 122, 137 |
| and a later FTS5 table | 268, 283 | 94, 137, 137 |
| 20 more tables | 72, 73 | 77, 111, 117 |
| and a later table | 311, 320 | 82, 124, 114 |
| and a later FTS5 table | 501, 510 | 83, 125, 107 |

So a later table costs up to 11% more, and FTS5 up to 18%, against a target of 10. In the first run, a search in one of 100 cells took 25 µs in place of 318, and a write 61 in place of 563.

[The figures](figures-of-0.4.0.md#equal-schemas) are from a later build, with a schema's three cases in one process. Beside it, the cases without an addition and with FTS5 each had a process of their own.
Those took 171, 169 and 176 µs against 177, 178 and 203 for `notes`, and 148, 170 and 169 against 175, 197 and 196 with 20 more tables. So FTS5 cost 3 to 19% more there.
The likely cause is the cursor that a connection opens on each index, which was not timed by itself.

A node still parses the schema once for each layout that it has not seen, and at each request of a cell that has had `ANALYZE`.
