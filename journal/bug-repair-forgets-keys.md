# A keyed write ran twice after a repair from a backup

**Found by** a tester (a model).

**How it showed.** The backup brought a payment back, and its repeat 12 s later paid again.

**Cause.** A backup has no keys. They were fenced only if the cell's records could not be read, and those of its last whole state read well. To fence every repaired cell, as the tester proposed, would not have done: a fence lasted from the last whole state's time, which may be long ago.

**Fix.** A cell that gets writes which its history lacks is fenced for as long as the keys of the backup's copy could last.

**Cost and limits.** Its keyed writes get 504 for up to 11 minutes after that copy's last write. Other repaired cells have just the keys of their state, and need no fence.

**Test.** `TestAKeyedWriteThatARepairBringsFromABackupDoesNotRunAgain`.
