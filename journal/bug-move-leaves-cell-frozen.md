# A cell stayed frozen while the new cluster hung, and sound cells could not move

**Found by** a tester of the operator's tools (a model).

**How it showed.** The command hung for minutes after the freeze. A full cell, and one with a withdrawn migration, were refused between equal fleets. A late Freeze of a dead command could freeze a cell after `--cancel`.

**Cause.** A transfer had no limit. The new place judged a copy by its own program and by the file's size with its fence. Nothing ordered a Freeze against a cancellation.

**Fix.** A transfer ends after 30 s in which no byte moved and no leader answered. A copy says which migrations both fleets have had, and the old fleet's limit. A Freeze carries the turn that its command saw in the sign, and a cancellation ends that turn.

Letters to a moved cell still wait until it comes back. To drop them loses acknowledged mail, and to forward them needs a way between clusters that share no credentials, which would be a new feature.

**Tests.** `TestAMovesTransferGivesUpOnControllersThatHang`, `TestAFullCellAndOneWithAWithdrawnMigrationMoveBetweenEqualFleets` and `TestALateFreezeOfAMoveThatWasCalledOffFreezesNothing`.
