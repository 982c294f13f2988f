# A comment or a marker kept a migration or a seed's script from running (SQL2, SIDE1)

**Found by** a tester of other systems' bug reports (a model).

**How it showed.** A backfill had `-- migrate:down` at its top, a remark that began with those words, or a `/*` that was never closed. Cells counted it, and it never ran. A seed's script whose first comment ended in a carriage return, or in the `\n` that `echo` leaves, gave previews real data.

**Cause.** SQLite takes an open comment to the end of the text, and a script without a statement for a success. A marker was any comment that began with its words.

**Fix.** One reader, in `protocol/migration/hidden.go`, refuses SQL that a comment has taken in: by being left open, by running on to a later comment's end, or after a false line end.

- A migration is also refused if nothing of it runs although it has SQL, if SQL follows a marker that has other words, or if it has two markers of the Down part. That is a flaw, so it stops no node, and spares a migration that the fleet has had.
- A seed's script must have a statement, and no remark in it may go on with one. That last rule would refuse `-- To undo: DROP TABLE t;`, which migrations often have, so only seeds have it. Both the command and the node check.

No rule can find a bare marker that stands too early between two statements: that is what a Down part looks like.

**Cost.** A new migration whose statements are all commented out [must lose them](bug-preview-refuses-its-parents-migration.md), or have a `SELECT 1`.

**Test.** `TestNoScriptPassesWithAStatementThatWouldNotRun`, `TestAMigrationThatHidesNothingOrHasRunIsNotRefused` and `TestASeedHasNothingThatItsScriptHasRemoved`.
