# An interrupted repair only named the letters of a damaged sender (K1.10)

**Found by** its authors, who [left it open](damage-and-repair.md#a-sender-that-is-damaged-too).

**How it showed.** A letter's sender and recipient were both damaged. The command ended, or began again for a move, after the recipient's repair and before the end of the sender's. The letter was then listed as missing.

**Cause.** Only the command knew how far the recipient had gone back. And a sender that had been overwritten no longer counted as damaged, whether or not it had queued its letters.

**Fix.** The leader saves the setbacks in `repair/unfinished`, by digests, until their last range is repaired or a day has passed. The node of each range that is left adds them to those of its order. A node that has begun to put back last whole states finishes without its command.

**Cost and limits.** One write to the store for each run, and two reads and a write for each range. **It is fixed in part.** If the sender's range moves, or its node is lost, between its overwriting and its queueing, the letter is still only named. To give the saved setbacks to every sound sender would queue it. But the sender is open on its next node, and may have sent a later letter in a new run. The lost one would then arrive out of order, without a word, so that was not done. It needs a mark in the cell that stops its mail, which a program of 0.6.0 would ignore, and which would stop that mail for good if nobody ran the command again.

**Test.** `TestARepairThatIsRunAgainHasADamagedSenderDeliverItsLetters` and `TestASendersRepairOutlastsItsCommand`. `TestK1_10ARangeMovesJustAfterADamagedSenderIsOverwritten` shows what is left.
