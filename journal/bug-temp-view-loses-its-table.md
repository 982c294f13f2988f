# A migration's `TEMP` view lost its table

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A later migration read a `TEMP` view whose table had been dropped, and failed. Another read a `TEMP` table whose trigger had been dropped, and rows were missing. 0.4.0 ran both rightly.

**Cause.** [The rule](bug-folder-of-migrations-runs-otherwise.md) judged each object alone, by whether a later script names it.

**First fix.** If a later script needed any object, all stayed. A tester (a model) then showed DATA26: a script that can run alone, as after its own `CREATE TEMP TABLE IF NOT EXISTS`, started with nothing, and new cells silently lacked rows.

**An attempt at DATA26 that was undone.** No rule at run time can match every cell of 0.4.0, since those that ran the two scripts apart already differ from those that ran them together.
So all objects were kept until a cell's last migration, and a list was refused if a script could run both with and without one. A tester (a model) found two worse bugs in that.
A TypeScript node has its host's version, so after an upgrade the refusal kept a sound fleet's nodes from starting. And for two scripts that each make the same table, neither remedy that the refusal named worked.

**The rule that replaced them.** A cell runs its migrations as 0.4.0 did, with all objects kept until the last. So an upgrade changes nothing for a list that serves.
The ledger refuses a new migration that names an object which an earlier release left, or that writes while such a trigger exists. It reads only the text, so it can refuse a column that has the same name.
That stops no node, and the remedy is a line in the new migration, which no cell has run. Migrations of one release always run together, and may share what they like.

A tester of this (a model) found that it refused the repair of a failed migration which shared a table with its own release, and took `DROP TABLE main.t` for the end of `temp.t`. Both are mended.

**Migrations that 0.4.0 took in two releases (DATA26).** They still gave a new cell other rows than an old one. An exact rule at run time would end the objects at each release's boundary.
Only the ledger knows those, and a node migrates cells in trials before the ledger has admitted it. So the author settles it once: the next new program is refused until the later migration begins with the `DROP`.

That edits a migration which cells have run. The node reports the digest of the script without its leading drops, and the ledger admits the edit if that is the script it has, and the two migrations came in different releases.
To the cells that ran them apart the drop does nothing. The old script is not displaced, so a rollback passes. If both came in one release, every cell has found the object, and the edit is refused.

A migration that fails without the object would be refused with the line and without it. But no cell can have run that one apart. So the node tries each such script with its line on an empty database, and one that fails there is left alone.

**What no fix can mend.** Cells that already differ hold rows that their users have seen and built on. Nothing records which way a cell went once its history has expired.
A release that has only the first of two migrations that came together is not refused, since a rollback must pass.
A second reader (a model) checked this: to run the migration again would need the rows as they were then. On real processes, that reader also rolled back from the edit to programs that were built with 0.5.0, and changed their settings. None was refused.

**Tests.** `TestAMigrationThatCouldRunAloneStillFindsWhatAnEarlierOneLeft` and `TestANewMigrationIsRefusedIfOnlySomeCellsWouldHaveATemporaryObjectForIt`.
`TestAMigrationLeavesNothingInTheConnection` now begins its scripts with the remedy, since its list would be refused without.
`TestMigrationsThatRanApartAreMendedInPlace` and `TestMigrationsThatSharedATemporaryTableAcrossReleasesAreSettledByTheNextProgram` show the edit.
