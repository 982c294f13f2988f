# U6: A missing letter could go unlisted

**Found by** a review of the new restores, by reading.

**How it showed.** Its sender had been restored and then deleted, and its last state could not be read.

**Cause.** Only that state told a letter that was undone from one that was lost with its sender.

**Fix.** The state that the last restore left stands in for it. If that cannot tell either, the letter is listed as unknown. [That entry](mail-after-a-restore.md) has the options and the cost.

**Test.** The timelines with damaged senders, in `internal/protocol/letters/model_test.go`.
