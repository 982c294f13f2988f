# The conversion of times that Sluice demands overwrote rows (SQL1)

**Found by** a tester of the upgrade (a model).

**How it showed.** A fleet of 0.3.0 had the usual trigger that dates each update. Its next program was refused with a migration to append. After that migration, every row had been "updated" today.

**Cause.** The migration is a plain `UPDATE` of each column, which fires triggers. So do the statements that a refused import prints, for a migration or for `cell exec`.

**Fix.** In a migration or `cell exec`, an `UPDATE` that only sets columns to `sluice_time` of themselves fires no trigger. It also runs as `OR ABORT`, since `ON CONFLICT REPLACE` deleted one of two rows that had the same time in two zones.
Full-text indexes were at first rebuilt, [which was wrong](bug-conversion-indexes-hidden-rows.md).

| option | why not |
| --- | --- |
| name the triggers in the refusal | It is only a warning. |
| print `DROP TRIGGER` and `CREATE TRIGGER` around the statements | The verdict is one line, cut at 8 KiB, so it could end between the two. It would miss triggers that handlers make, columns that the app's author adds, and idle cells of fleets that have appended the migration already. |

**Cost.** A trigger that copies a time into a column of another type no longer does so for the conversion. A program of 0.6.0 still fires triggers.

**Test.** `TestNoPrintedConversionHarmsARow` and `TestOnlyAStatementThatKeepsEachTimeIsAConversion`.
