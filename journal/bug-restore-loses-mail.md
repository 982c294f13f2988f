# A7: A restore lost letters that were on their way

**Found by** an independent tester (a model).

**How it showed.** The sender was debited, and nobody was credited. Under traffic, 20 to 23 payments vanished.

**Cause.** To deliver nothing twice, a restore kept the recipient's later marks, and dropped the sender's letters that had been delivered since.

**Fix.** Cells record which letters they have sent and had. After a restore, each that is sent and not had is delivered, from the sender's history if
need be. The options are in [mail-after-a-restore.md](mail-after-a-restore.md).

**Cost and limits.** About 60 bytes in a cell for each correspondent. Delivered letters stay for up to a minute.

**Tests.** `TestALetterOnItsWayIsDeliveredAfterARestoreToThatMoment` in `test/e2e`, `TestUndoingTheRestoreOfACellThatHadMailWaitingDeliversIt` in
`test/e2e`.
