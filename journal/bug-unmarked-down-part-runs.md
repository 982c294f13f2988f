# A Down part ran unless its comment was known

**Found by** an independent tester of admitted limits (a model).

**How it showed.** Up moved rows to a new table, and Down dropped it: under no comment, a German one, `-- Unapply`, or in a file that the app's glob took. The comparison showed only what Up does, and 20 of 20 cells lost the row.

**Cause.** The guess went by English comments alone.

**First fix, since replaced.** A script without a Down marker is refused if it takes back its own work before that has served. A table's rebuild reads what it drops, or renames it, and so passes.
The way past is a marker as the last line. That is a comment, so it changes no digest, and fleets that have run the script can add it.
A file of its own that drops what the one before has filled is also ordinary history, a release later. So only the ledger objects, and only when both are new to a fleet that has cells.
The first version looked ahead from every insert. A tester (a model) showed that a seed of 60,000 then kept its node from starting, so inserts get one pass.

**Cost and limits.** A plain scratch table of rows to delete is refused, since it reads exactly as an archive with its Down part does.

**Down parts that read as sound work (DATA7).** A tester (a model) got three past: an `UPDATE` that reverses another, a second rebuild, and rows that are copied back.
A second guess did not ask whether the second step undoes the first. A script that changes the same data twice must have a marker. Only the ledger objects, to a script that is new to a fleet with cells, so no upgrade is refused.
That costs a line in some sound scripts, such as one that trims a column and then lowers it, or removes duplicates through a plain table.

**A regression.** The check ran at every start of a node, and a TypeScript node has its host's version. So an upgrade from 0.4.0 could stop a fleet that served, with no deploy. A tester (a model) showed that for a check of `TEMP` objects, and a search for the same mistake found this one. The node now reports a flaw, and the ledger objects only to a migration that it does not have. The cost is that `--force` overrules this refusal, as it does the ledger's others.

## The rule that replaced both guesses

`UPDATE t SET n = 1 WHERE n IS NULL; UPDATE t SET n = NULL WHERE n < 2` is one author's Up and Down, and another's whole migration. We took that as proof that no fix exists.
It proves only that the text cannot tell. The author can, and of an Up part and its Down part at least one drops, renames, updates, deletes or replaces.

| option | result |
| --- | --- |
| A third guess | The pair above passes any guess that lets sound work through. |
| A marker on every script of two statements | It refuses most folders, and misses a Down file of one statement. |
| A marker on every new script that does more than add | Chosen. A prototype refused 17 pairs of 17. The test now has 19, each as one script and as two. About 300 lines of guessing went. |

Only the ledger objects, and never a starting node. It asks this of repairs too. A marker is a comment, so it changes no digest.

**Where the prototype was wrong.** It took a fleet with an empty ledger for a new one, but an app can make its tables in handlers and bring its first migration later. Now any fleet that has served counts.
It skipped repairs, refused an insert that calls `replace()`, and passed a full-text index's `'delete-all'`. A table named `trigger` hid the rest of its script from the reader.

**Cost.** One comment line in each such migration. Our own test apps, benchmarks and examples needed it too. A new fleet is exempt, so that any folder can be deployed as it is, and so it loses the first guess. It has no data to lose.
Comments such as `-- Down` still refuse a script in any fleet, since there the author has said something. A Down part that only adds, such as a second entry that cancels the first, still runs, and destroys nothing.

## A file that `go:embed` left out cannot be noticed

We built one program twice: before and after adding `_2.sql` and a link `3_l.sql` to its embedded folder. The two executables had the same SHA-256. So no check of an executable can tell them apart.
A gap in the numbers is no sign either, since dates are versions, and the missing file may be the last. When Sluice builds the program itself, it compares `go list` with the folder.
A second reader (a model) repeated the two builds, and got one SHA-256 too.

**Tests.** `TestANewMigrationThatDoesMoreThanAddMustSayWhereItEnds`, `TestARepairMustSayWhereItEnds`, `TestADeployRefusesAMigrationThatDoesNotSayWhereItEnds` and, on real processes, `TestAMigrationMustSayWhereItEnds`.
