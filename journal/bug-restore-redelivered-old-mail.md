# A restore gave a deleted cell all its old mail again

**Found by** an independent tester of the operator's tools (a model), in work that had not been released.

**How it showed.** Users had three letters and deleted their cells. After a time T, a fourth letter made each anew. `fleet restore --at T` said that it
deleted them and listed no broken letter. Then 20 of 20 existed again, with the first three letters applied a second time.

The same tester then showed worse: a restore of a purged name's next user gave it the purged user's letters.

**Cause.** A later life inherits its remnant's record of mail, but a restore to a deleted state leaves no record. So the three letters seemed to be among those
that the restore took away. What a cell had before a deletion was looked at only if the restore went back over another. The model of
[mail after a restore](mail-after-a-restore.md) has deletions that forget at once, so it could not show this.

**Fix.** If a restore's target is a deleted cell, what its remnant had had by then counts as had. That mended the second
case only for targets after the purge. An earlier time means the oldest state that is kept, which is empty, and the purge's remnant comes one commit later. So the
remnant is followed until the cell exists or takes a letter, and a purge's commit no longer counts as having moved mail.

**Options.** The restored cell could keep the remnant's record, but that expires, and brings the name back for a while. Reading the lives before each deletion
takes the whole history, and finds nothing after a purge, whose remnant is inherited too.

**Cost.** One or two more reads of the past for each cell that a restore deletes.

**Tests.** `TestARestoreToWhenACellWasDeletedGivesItNoOldMail` and `TestARestoreOfANamesNextUserGivesItNoLetterOfThePurgedCell`, in `internal/node/settle`.
