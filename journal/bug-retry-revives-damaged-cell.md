# L15: A gateway's retry revived a damaged cell that had been deleted

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A write was saved, and its node was killed before it answered. The cell's pack had a flipped byte, and an operator
deleted the cell. The gateway's retry then ran the write again, and the cell was back.

**Cause.** A damaged cell is overwritten from a blank session, and "no records can be read" was taken for "there are none".

**Fix.** The next content gets two fences in place of the lost records. One stands for request ids, for 45 s. The other stands for keys, until
eleven minutes after the damaged cell's last commit. A retried or keyed request that meets one may run, but is undone with 504 if it writes.
That answer is not recorded, so the same key works once the fence has expired.

Refusing before the handler runs was the first idea. It would have failed reads too.

**Cost.** One more lookup in each keyed or retried write. After a damaged cell is replaced, its keyed writes fail for what is left of those
eleven minutes. A cell that has been unreadable for that long has no wait.

Operators' keys [meet the same fence](bug-operators-key-after-damage.md).

**Test.** `TestNoRepeatRunsInACellThatLostItsRecordsToDamage`.
