# H2: One thing that held up a checkpoint stopped all of a node's writes

**Found by** independent testers (models) of S3 and of the storage core. Every write to a node got 503.

| cause | fix | test |
| --- | --- | --- |
| A batch delete was repeated whole if one key failed, and so almost never ended. | Only the failed keys are sent again. | `TestOnlyTheKeysThatFailedAreDeletedAgain` |
| Checkpoints waited for the log's trim, which deletes. | They wait for 2 s, and then go on beside it. | `TestWritesGoOnWhileTheStoreDeletesNothing` |
| A merge's upload was retried for ever, though its local file had been cut short. | A failed read ends the upload, and the merge is made without the disk. | `TestAnUploadEndsWhenItsFileHasBeenCutShort` |
| A checkpoint waited for its optional local copy, on a disk that hung. | It waits for 2 s once, and no more copies are tried until the disk answers. | `TestPutDoesNotWaitForADiskThatHangs` |
| A range that was being compacted could fill the limit on tails, which is the whole node's. | Ranges with short tails have an eighth more room. | `TestARangeWhoseCompactionHangsStopsOnlyItsOwnWrites` |

**Cost.** Tails may take an eighth more memory.

**What is left.** A store that fails the packs or the lease of just one range still holds up the round of checkpoints, and so in the end the node's writes. The status shows the refusals, but does not name the range.
