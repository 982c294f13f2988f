# Damage to a deleted cell's history brought it a letter twice

**Found by** an independent tester of the storage core (a model), as a lead from the code. It was then reproduced on real processes.

**How it showed.** `alice` mailed `bob`, who was deleted. After 13 minutes only his history knew of the letter. He was restored, the pack of his first life was corrupted, and the restore was undone.
The undo listed nothing, and the deleted cell came back with the letter. With a sound pack he stayed deleted. An undo of `alice`'s restore called the letter `missing`, though it had arrived.

**Cause.** An earlier life that could not be read was taken to have had no letter. So was a history whose steps could not be read.

**Fix.** The recipient's answer says that damage hides an earlier life. A letter that such a life may have had is then `unknown`, and is not delivered.
That leaves out letters that were still on their way, and all of a sender's once the present life has had one of them. A life that has merely expired counts as before.

**Options.** To wait for the history would let one lost object hold the restore for good.

**Cost.** A letter that is owed can be listed instead of delivered, even to a cell that was never deleted if its old steps are damaged. That takes a restore that goes back over another
or over the sender's deletion, or that takes the two cells to different times. The fields are additive. The recipient's and the sender's nodes and the leader must all have the fix.

**Test.** `TestDamageToADeletedRecipientsHistoryBringsNoLetterTwice` fails without the fix, and has a mutant. On real processes both undos now list `unknown`, and `bob` stays deleted.
