# A backup lost letters whose recipient was deleted meanwhile

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Owners closed documents by mail, and `OnMail` called `Delete`. In a restored backup, 267 of 432 letters had left their senders, while
the documents were back as they had been before. No command warned.

**Cause.** [The cut](backup-cut.md) found outdated copies only by their mail. A cell that was copied before its first letter, and deleted after it, had no mail
in its copy and was no longer a cell. So the old copy stayed, while its sender was read again.

**Fix.** A survey lists the cells that exist, and a copy of any other is dropped. Every fleet is now surveyed, since a sender and its recipient can both be
gone without one copy having mail.

**Options.** Reading again each cell whose remnant has receipts mends the case, but a remnant lasts ten minutes and a backup can take an hour. Senders could name
their recipients, as recipients name their senders, but that fails when both are deleted.

**What failed.** The first test let a recipient vanish in the middle of a round, and found a broken letter. No real cell can: its remnant shows the receipt to the
round's last survey. The test's cells now leave one.

**Cost.** A backup of a fleet without mail takes three surveys, which read each cell's header once. A survey carries 20 bytes for each cell of a range that has changed.

**Left.** A cell that has its first letter, is deleted, and is made again without mail over ten minutes later, all within one backup, still kept its first copy.
Commit 57050b55 mended that: a survey says when each cell began, and a copy from before then is read again. `TestABackupHasNoOlderCopyOfARecipientWhoseNameIsUsedAgain` has it.
This page had gone on calling it open, so it was reported again as KN4. On real processes, with names that were used again after 740 s, none of 40 letters was lost.

**Test.** `TestABackupHasNoOlderCopyOfACellThatHadALetterAndWasDeleted`, in `internal/backup`.
