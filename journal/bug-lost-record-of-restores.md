# A lost or damaged record of restores went unnoticed

**Found by** an independent tester of the operator's tools (a model), who deleted that object, or flipped a bit in it, and then killed the leader.

| the record is | how it showed | cause | fix |
| --- | --- | --- | --- |
| lost | The next restore said "restored 10 cells", and changed none. | It got id 1 again, and each cell remembered having had restore 1. | The fleet's record repeats the last id. A leader that finds fewer says so in an event. |
| damaged | Timers and mail stayed held for good, while the fleet was `Healthy`. | Only the leader's log told of it. | The fleet is `Degraded`, and the status names the object. |
| damaged | A backup had half of a restore, and exited 0. | A damaged record was taken for an empty one, so that backups could go on. | The backup is still saved, but carries a warning, and the command exits 1. |

| option | verdict |
| --- | --- |
| Refuse restores once the record is lost. | Without a copy there would be no way out, and deleting it is the way out of damage. |
| Take the last id from the saved plans. | They are deleted after `history`, and cells remember longer. |
| Refuse the backup. | The store is failing just then, so a backup is worth most. |

**Under the same leader.** An independent tester of these fixes (a model) damaged the record during a restore, and deleted it as the manual said. Timers stayed held, and `--cancel` failed, since a leader that has read the record
never starts afresh. The manual now says to restart the leader too, and the tester's case passes with that step. Starting afresh in place was not tried: the jobs and the versions of notices depend on revisions that only rise.

**A restore stayed half done (K1.9).** Nothing else said how far it had come. The record now has a copy, which is swapped after it and before the leader acts. A new leader, a swap or a backup that finds one lost or damaged mends it from the other.
A controller of 0.4.0 keeps no copy, so one that lacks the fleet's last id is not used. If both objects are lost, the rows above hold. This costs one more write for each step of a restore.

**Left.** The tester's case for damage accepts no backup beside a damaged record, whatever the exit code. A controller of fa2ef7c drops the repeated id, until the next restore.

**Cost.** One more swap of the fleet's record for each restore.

**Tests.** `TestARestoreOutlastsTheLossOfItsRecord`, `TestACopyThatLacksARestoreIsNotPutBack`, `TestNoIDIsGivenAgainOnceTheRecordIsLost`, and `TestADamagedRecordOfRestoresIsNamed` in `test/e2e`.
