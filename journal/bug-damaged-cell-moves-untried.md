# A damaged cell moved with no trial of its migration, and the status forgets damage (DATA40)

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** An idle cell's pack was corrupt. A release with a unique index that the cell broke reached every cell. Once the pack was back, the cell answered 500.

**Cause.** The rehearsal [excused](bug-unread-cell-is-excused.md) the cell and never read it again. A node reports damage for 30 s after it last met it, so the gate then opened.

**Fix.** If the new release has migrations, a cell whose stored object is missing or corrupt is not excused. Its range does not pass, and each new look keeps the damage in the status.
The wait ends when the object is put back, or the cell is deleted or replaced. A rollback or a release without migrations is not held by it. Nor is any release held by a cell whose file SQLite cannot open, since nothing can be put back there.

**Tests:** `TestMigrationsWaitForACellWhosePackIsMissing`, which failed before. It and `TestADamagedCellHoldsNoReleaseWithoutMigrations` replace `TestADamagedCellHoldsNoRelease`, which asked for the bug.

**Cost:** an object that is lost for good holds every release with migrations until its cells are deleted or replaced. Meanwhile their holder keeps reading it.

**Still open (DATA40).** Damage that nothing reads leaves the status after 30 s, and a release without migrations then goes on. No fix was tried. A report that never lapsed would hold rollbacks too, so the node would have to read the object again by itself.
`TestDATA40DamageThatNobodyReadsIsStillReported` shows it.
