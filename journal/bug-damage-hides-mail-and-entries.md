# Replacing a damaged cell lost letters and feed entries without a word (K1.10)

**Found by** a reader of the code (a model), and reproduced in tests of a node.

**How it showed.** A restore of a damaged cell listed no letter, though one was missing and one extra. The feed's consumer got `restore`, and never heard of an entry that had waited in the cell.

**Cause.** Records that could not be read were taken for empty ones.

**Fix.** The restore lists the cell as `unknown`, unless the app has no mail. The feed gets a `gap` first, unless the cell had no timer, as it has while entries wait.

**Cost.** Both can be false alarms.

**Left.** The letters themselves are not named: only a read of every other cell would find them. A damaged cell that is imported or deleted forgets what it has had, so a letter whose arrival its sender has yet to note comes again.
Nothing readable says whether it had come, and to drop it could lose it. `TestK1_10ADamagedCellThatIsDeletedGetsNoLetterTwice` shows that.

**Tests.** `TestARestoreListsACellWhoseMailDamageHides` and `TestAGapStandsForEntriesThatWaitedInADamagedCell`.

**Later.** [One rule for damage](damage-and-repair.md) proves that the second delivery cannot be avoided. `fleet letters` names the letters, and a restore delivers them again.
