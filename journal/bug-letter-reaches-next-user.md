# U5: A letter could reach a purged name's next user

**Found by** a review of the new restores, by reading.

**How it showed.** Its sender was restored before the receipt came, and a later restore brought the letter back.

**Cause.** No state showed that the purged cell had had it.

**Fix.** A purge leaves its time under the name's digest, and a letter that waited before then is listed as missing. [That entry](mail-after-a-restore.md) has the options and the cost.

**Test.** `TestALetterThatWaitsInAnAbandonedStateGoesToNoLaterCellOfAPurgedName`, in `internal/node/restore`.
