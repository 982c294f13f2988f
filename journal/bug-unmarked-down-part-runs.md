# A Down part ran unless its comment was known

**Found by** an independent tester of admitted limits (a model).

**How it showed.** Up moved rows to a new table, and Down dropped it: under no comment, a German one, `-- Unapply`, or in a file that the app's glob took. The comparison showed only what Up does, and 20 of 20 cells lost the row.

**Cause.** The guess went by English comments alone.

**Fix.** A script without a Down marker is refused if it takes back its own work before that has served: see `reversal.go`. A table's rebuild reads what it drops, or renames it, and so passes.
The way past is a marker as the last line. That is a comment, so it changes no digest, and fleets that have run the script can add it.
A file of its own that drops what the one before has filled is also ordinary history, a release later. So only the ledger objects, and only when both are new to a fleet that has cells.
The first version looked ahead from every insert. A tester (a model) showed that a seed of 60,000 then kept its node from starting, so inserts get one pass.

**Cost and limits.** A plain scratch table of rows to delete is refused, since it reads exactly as an archive with its Down part does. An unmarked Down part still runs if it reads as sound work:
an `UPDATE` that reverses another, a second rebuild, or rows that are copied back. The comparison is the guard there.

**Test.** `TestAnUnmarkedDownPartIsRefusedForWhatItDoes`, `TestSoundMigrationsMayDropWhatTheyMake` and `TestAReleaseMayNotMoveDataAndDropItUnasked`.
