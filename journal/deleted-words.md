# What indexes keep of deleted rows

**Problem.** Deleted rows are [zeroed](deleted-bytes.md), and exports are rebuilt. But FTS5 records a deletion by adding the row's words
again, marked as deleted, in a table of its own. To SQLite those are live rows. So the words were in exports, in backups, and in the live
cell for as long as no merge happened to reach them.

A search for siblings found three more. An R*Tree leaves a deleted entry's coordinates behind the last one of its node. A backup had
the free pages and free blocks of an imported file, with 18,240 markers of deleted rows in one test. And it had the slack behind a large value.

## The live cell

| option | result |
| --- | --- |
| Turn on FTS5's `secure-delete` | Built first, and dropped. In an index of 5,000 rows of 30 words, a deletion logged 77,282 bytes against 2,685, since it edits a page for each word. An update is a deletion too. It does not reach tables with `contentless_delete`, can leave the start of a word in `%_idx`, and makes the index unreadable before SQLite 3.42. |
| Rewrite every index daily | History would grow by each index's size every day, even where nothing is deleted. |
| **Note a deletion in the header, and rewrite within 13 hours** | A deletion costs one byte more. A cell that deletes all day rewrites its indexes twice a day. In that test's cell of 1.9 MB, the rewrite costs at most what 25 secure deletions do. |

The note is an hour in one byte of the header, not a timer: a program that is rolled back would hand an unknown timer to the app. Zero
means unknown, so earlier and imported files are cleaned too, an earlier one at its next use. An update hook finds deletions by the rows that leave
`%_docsize` and `%_rowid`. A table with `columnsize=0` has neither, so any write to it counts. The rewrite takes 64 pages in a turn.

A program built with fa2ef7c leaves the byte as it is. At first, what such a program deleted after a rollback therefore stayed in a cell that was marked clean, and in its backups.
But it gives a cell with virtual tables a random fingerprint at each commit. Now a fingerprint ends with a checksum, and "clean" is believed only beside one that does.
A cell that has run `ANALYZE` has no fingerprint. Its backups always rewrite the index, and the live cell waits for its next deletion.

## The rewrite

I expected `optimize` to do. By `fts5IndexMergeLevel`, a merge drops deletions only if its output is the lone segment of the highest level, and by
`fts5IndexOptimizeStruct` a lone segment is not merged at all. It left a deleted word in 1 of 600 random histories. `rebuild` needs the content, which a
contentless table lacks, and would index rows of an external table that the app had left out. So Sluice first rewrites the index's list of segments
as one level, with an empty segment beside a lone one, and then has FTS5 merge. That record's format is documented. Tests run `integrity_check` and
search for every row afterwards.

## Copies

An export always rewrites. A backup does so only if the header calls for it, since a rewrite changes every chunk of the index. So the index of a cell
with recent deletions is saved whole each time that the cell has changed.

A backup must leave pages in place, so it cannot use `VACUUM INTO`. It walks every b-tree of its copy, and zeroes what belongs to no row. That was too
risky in a live transaction, which sees only some pages. Here every page is seen, and if any is reached twice or does not parse, nothing is zeroed.
A corrupt index is passed over likewise: a backup must give back whatever the cell had.

# Imports that do not fit

An import compiled each kind of statement, but SQLite looks for a column's collation only when it compares, so now each column is compared too.

To catch a wrong `user_version`, the migrated file is compared with what the app's migrations make of an empty database. Comparing the schemas' text
would refuse a file that another tool had made, so only names count: tables, columns, indexes, views and triggers. Further tables are allowed, since
handlers may make some. A file is taken for another app's only if it has tables, and none that any migration makes.
