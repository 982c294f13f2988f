# HELD1: Undoing a rollback upgraded a held group

**Found by** two testers (models), on real processes.

**How it showed.** A group was held on release 1. Release 2 was rolled back, and `rollback --to 2` undid that. The hold ended, the group got release 2 with no rehearsal, and its migration deleted rows.

**Cause.** The first rollback gave the held node the number 3. The second then seemed to undo the group's release, since 2 is less than 3.

**Fix.** A held node keeps its number. A rollback's plan ends a hold only if it takes the group back, by when each program first came. See [the rule](one-rule-for-holds.md).

**Cost.** After a rollback the group is behind by number, so a restore or a move waits for it.

**Tests.** `TestUndoingARollbackLeavesAHeldGroupAlone`, `TestOnlyARollbackThatTakesAGroupBackEndsItsHold`, and the scenario `Held`.
