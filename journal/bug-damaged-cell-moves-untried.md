# A damaged cell moved with no trial of its migration, and the status forgets damage (DATA40)

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** An idle cell's pack was corrupt. A release with a unique index that the cell broke reached every cell. Once the pack was back, the cell answered 500.

**Cause.** The rehearsal [excused](bug-unread-cell-is-excused.md) the cell and never read it again. A node reports damage for 30 s after it last met it, so the gate then opened.

**Fix.** If the new release has migrations, a cell whose stored object is missing or corrupt is not excused. Its range does not pass, and each new look keeps the damage in the status.
The wait ends when the object is put back, or the cell is deleted or replaced. A rollback or a release without migrations is not held by it. Nor is any release held by a cell whose file SQLite cannot open, since nothing can be put back there.

**Tests:** `TestMigrationsWaitForACellWhosePackIsMissing`, which failed before. It and `TestADamagedCellHoldsNoReleaseWithoutMigrations` replace `TestADamagedCellHoldsNoRelease`, which asked for the bug.

**Cost:** an object that is lost for good holds every release with migrations until its cells are deleted or replaced. Meanwhile their holder keeps reading it.

## Damage that nobody read again (DATA40)

**How it showed.** A corrupt block left the status 30 s after its last read, and a release without migrations then went on.
And the claim above, that each look of the rehearsal keeps the damage in the status, was wrong. A read of an image was never noted, since the image may only be older than the packs. So a fleet was `Healthy` while damage held its migration.

**Fix.** A node keeps each read of a cell that meets damage, also a rehearsal's, and repeats it on the cell's present packs. It reports the damage for as long as one of those fails.
It stops once the object is back, or the cell is deleted or replaced. A stale image's read succeeds there, and so reports nothing.

**Tests.** `TestDamageIsReportedUntilItIsMended` failed without the fix, for a request and for a rehearsal. `TestAnImageWhosePackHasBeenReplacedShowsNoDamage` passes either way, and guards against false reports.
On real processes a fleet was still `Degraded` 50 s after the only read. A migration of a cell that no request had read was `Paused`, with the pack's name, and went on after the cell was deleted.

**Cost.** A damaged node makes one more read every 5 s. A corrupt block that has been read once now holds deploys, drains, scaling and the emptying of slow hosts until someone mends it, as a missing pack already did.
They go on up to 30 s after that. [A rollback](bug-lost-pack-holds-rollbacks.md) does not wait.

**Still open (DATA40).** The failed reads are only in the node's memory. After a rollback or a restart, the next holder knows nothing until it reads the block: `TestDATA40DamageIsStillReportedAfterItsCellHasMoved`.
To hand them on takes a new field in the lease, which nodes of 0.4.0 drop. That was not built.
A preview repeats no read: it cannot sleep while it reports damage, and would keep a sibling's place. A damaged volume of history also lapses, since it harms no present state and has no repair but to put it back.

**Later.** [One rule for damage](damage-and-repair.md) ended DATA40 with a record in the store. A release with migrations now waits only for damage that is news.
