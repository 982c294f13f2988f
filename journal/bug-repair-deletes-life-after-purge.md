# A repair deleted a cell that was made just after a purge

**Found by** a tester of `fleet repair` (a model). It was [what an earlier fix left](bug-repair-undoes-a-purge.md).

**How it showed.** A cell that was made while its name lingered, or between two purges, was deleted by a repair.

**Cause.** Whether a purge had erased was read from the name's one record, which is written late and shared by all its purges.

**Fix.** Each purge notes under its own ID that it has erased, before the cell loses its mark. That costs one small write and one deletion for each purge.

**Tests.** `TestARepairKeepsALifeThatBeganOnceAPurgeHadErasedThePast`.
