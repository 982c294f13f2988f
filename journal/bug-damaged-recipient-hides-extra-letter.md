# A restore beside a damaged recipient listed no extra letter

**Found by** an independent tester of the storage core (a model), on real processes.

**How it showed.** `alice` mailed `bob`, whose pack was then corrupt or missing. A restore of `alice` to before the letter listed nothing. Once the pack was back, `bob` had a letter that was never sent.

**Cause.** A recipient that could not be read was taken to have had no letter. If its whole range could not be read, it was taken for a purged cell.

**Fix.** The recipient's answer says that damage hides it. Each letter whose sending is undone is then `unknown`. So is one that would have been `missing` for want of a trace in the recipient.

**Options.** To wait for the recipient would let one lost object hold every restore of its senders.

**Cost.** A letter that never arrived can be listed. The fields are additive, and an app of 0.4.0 still lists nothing.

**Test.** `TestAnUndoneLetterToADamagedCellIsListed` failed without the fix. The tester's script now lists the letter, with a corrupt pack and with a missing one. A second, in which an undo had called a letter `missing` that had arrived, now gets `unknown`.
