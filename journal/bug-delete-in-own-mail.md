# A cell could not delete itself on a letter from itself

**Found by** an independent tester of the library (a model), as a lead from reading.

**How it showed.** `Delete` in `OnMail` returned `ErrMailWaiting` at every retry, if the cell had sent the letter to itself.

**Cause.** A letter leaves its sender's queue only after its recipient has committed. So the letter that was being handled counted as waiting.

**Fix.** Letters to the cell itself that it has had do not count. Later ones still do, since a deletion would drop them.

**Cost.** None. **Test.** `TestALetterToItselfCanDeleteACell` in `sluicetest`.
