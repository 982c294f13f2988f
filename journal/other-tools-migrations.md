# Other tools' migration files

## Problem

An independent tester (a model) gave Sluice a goose file and a dbmate file. Each has an Up part and a Down part, divided by a comment. Both parts ran,
the deploy exited 0, and 40 of 40 cells lost a row. The manual had said that other tools' scripts work.

## Run Up, or refuse

| option | verdict |
| --- | --- |
| Refuse every file that has a marker | Safe, but the same folder feeds sqlc and the user's own tool, so they would keep two copies. |
| Cut at any comment that says "down" | It would skip SQL without a word. `-- down` may stand above a row for a direction, or above a reversal that is commented out. |
| Cut at markers that belong to one tool, and refuse plain headings | Chosen. A refusal costs one edit of a comment, which changes no digest. |

The markers of goose, dbmate and sql-migrate were read in their parsers, and those of Atlas in its manual. Those of tern, MyBatis and Play were checked against public files that use them.
The tools match lines. Sluice uses SQLite's tokens, so a marker inside a string is text. It also accepts indented markers, which goose refuses: to run a Down part is the worse mistake.
Annotations that change what runs, such as goose's `ENVSUB ON` and Atlas's checks, are refused, since to ignore them is the same kind of fault.

The first version was wrong both ways, as a second tester (a model) showed. It took a marker anywhere, so `CREATE TABLE t (a); -- +goose Down drops this` cut what followed in silence. That is now refused.
And its list of headings missed nine, such as `/* Down */` and `-- rambler down`. No list is complete, so a comment that repeats an earlier one with "down" for "up" is doubted too.

A third tester (a model) found that free comments, such as `-- Rollback: drop it`, still let their SQL run. To refuse every comment with such a word would refuse an editor's undo log.
So the SQL now has a say: any mention of undoing between statements is refused if a `DROP`, `DELETE`, `UPDATE` or `RENAME` follows it. A comment that reads as a heading is refused whatever follows.
A comment in another language, or none at all, still cannot be told from a migration that means to drop something.

Trying files as editors save them showed two more ways to skip SQL in silence. SQLite stops at a zero byte, and does not end a comment at a lone carriage return.
Both are refused. UTF-16 with a byte order mark is decoded.

## Fleets that have run a Down part

The fleet's ledger has the digest of both parts, and a rebuilt program states that of Up alone. So the release was already refused, as one that edits a migration.

| option | verdict |
| --- | --- |
| Tell nodes to run both parts there | Schemas stay equal with no edit. But each idle cell that has yet to migrate would lose its rows, knowingly. |
| Take the new digest for the old | Old and new cells get different schemas, unnoticed. |
| Refuse, and say why | Chosen. The node also states the digest of the whole, so that the verdict can name the cause. The running release goes on. |

Deleting the marker's line keeps the digest, so the way on is one edit.

## Files that undo

`App.Migrations` is a list of strings, so Sluice never saw that one was `2_tags.down.sql`. Its SQL cannot be told from a migration that reverts another on purpose.
`sluice.ReadMigrations` now reads the folder, and so knows the names. A list that an app makes with its own glob is caught only if a down file has a marker or a heading, or fails on an empty database.
