# A Down part ran unless its comment was known

**Found by** an independent tester of admitted limits (a model).

**How it showed.** Up moved rows to a new table, and Down dropped it: under no comment, a German one, `-- Unapply`, or in a file that the app's glob took. The comparison showed only what Up does, and 20 of 20 cells lost the row.

**Cause.** The guess went by English comments alone.

**Fix.** A script without a Down marker is refused if it takes back its own work before that has served: see `reversal.go`. A table's rebuild reads what it drops, or renames it, and so passes.
The way past is a marker as the last line. That is a comment, so it changes no digest, and fleets that have run the script can add it.
A file of its own that drops what the one before has filled is also ordinary history, a release later. So only the ledger objects, and only when both are new to a fleet that has cells.
The first version looked ahead from every insert. A tester (a model) showed that a seed of 60,000 then kept its node from starting, so inserts get one pass.

**Cost and limits.** A plain scratch table of rows to delete is refused, since it reads exactly as an archive with its Down part does.

**Down parts that read as sound work (DATA7).** A tester (a model) got three past: an `UPDATE` that reverses another, a second rebuild, and rows that are copied back.
`rework.go` does not ask whether the second step undoes the first. A script that changes the same data twice must have a marker. Only the ledger objects, to a script that is new to a fleet with cells, so no upgrade is refused.
That costs a line in some sound scripts, such as one that trims a column and then lowers it, or removes duplicates through a plain table.

**Why no full fix exists.** `UPDATE t SET n = 1 WHERE n IS NULL; UPDATE t SET n = NULL WHERE n < 2` is one author's Up and Down, and another's whole migration. Every tool runs all of it.
Only a marker on every script of two statements would tell them apart, and that would refuse most folders. The comparison is the guard there. `TestDATA7AnyUnmarkedDownPartIsRefused` shows it.

**Test.** `TestANewMigrationThatReworksItsOwnResultMustSayThatItMeansTo`, `TestAnUnmarkedDownPartIsRefusedForWhatItDoes`, `TestSoundMigrationsMayDropWhatTheyMake` and `TestAReleaseMayNotMoveDataAndDropItUnasked`.

**A regression.** The check ran at every start of a node, and a TypeScript node has its host's version. So an upgrade from 0.4.0 could stop a fleet that served, with no deploy. A tester (a model) showed that for a check of `TEMP` objects, and a search for the same mistake found this one. The node now reports a flaw, and the ledger objects only to a migration that it does not have. `TestAFlawStopsNoNodeAndRefusesOnlyANewMigration` shows it. The cost is that `--force` overrules this refusal, as it does the ledger's others.
