# H2: One thing that held up a checkpoint stopped all of a node's writes

**Found by** independent testers (models) of S3 and of the storage core. Every write to a node got 503.

| cause | fix | test |
| --- | --- | --- |
| A batch delete was repeated whole if one key failed, and so almost never ended. | Only the failed keys are sent again. | `TestOnlyTheKeysThatFailedAreDeletedAgain` |
| Checkpoints waited for the log's trim, which deletes. | They wait for 2 s, and then go on beside it. | `TestWritesGoOnWhileTheStoreDeletesNothing` |
| A merge's upload was retried for ever, though its local file had been cut short. | A failed read ends the upload, and the merge is made without the disk. | `TestAnUploadEndsWhenItsFileHasBeenCutShort` |
| A checkpoint waited for its optional local copy, on a disk that hung. | It waits for 2 s once, and no more copies are tried until the disk answers. | `TestPutDoesNotWaitForADiskThatHangs` |
| A range that was being compacted could fill the limit on tails, which is the whole node's. | Ranges with short tails have an eighth more room. | `TestARangeWhoseCompactionHangsStopsOnlyItsOwnWrites` |
| A round of checkpoints waited for every range, so a store that failed one range's packs or lease stopped them all. | After 5 s a checkpoint goes on by itself, up to 16 of them. Its tail is limited to three quarters, other ranges' heavy writes get half of the rest, and after 30 s the status names the range. | `TestARangeWhoseCheckpointFailsStopsOnlyItsOwnWrites` |
| A large commit or a merge whose upload kept failing held its slot or its turn for ever. | It is given up after eight attempts and a minute. | `TestALargeCommitThatTheStoreKeepsFailingIsRefused` |
| Only a checkpoint's copy had a limit. A large commit, a merge, a copy ahead of a move and a link still waited for a disk that hung, as another independent tester (a model) showed. | The shelf makes each such call in a goroutine that it can leave behind after 5 s, and has no room until that returns. A purge still waits for it. | `TestNothingWaitsLongForADiskThatHangs` |
| Only a checkpoint made a range stuck, as a tester of these fixes (a model) showed. If a large commit's swap, a merge's or an heir's wait for its lease had the turn, the tail took the others' room, and the status named nothing. Two stuck ranges did too. | A range is stuck once its turn has stayed taken for 5 s, and all such tails share the three quarters. It is named once a write of it has been late for 30 s, so a long merge is not. | `TestARangeThatTheStoreFailsHoldsUpNoOtherWhoeverHasItsTurn` |
| Large commits to a failing range each kept their memory for a minute, and other ranges' were refused. | A range's large commits must leave as much room as they take. | the same |
| A round of merges waited for one whose swap was failing. | It goes on without that after 30 s. | the same |
| A handoff kept the other ranges' turns, and stalled their writes, while it waited for the failing one's, as another tester (a model) showed. | It first waits for each range of which a write is 5 s late, and holds nothing meanwhile. One that began sooner still held them (N35), and [now lets go](a-gauge-of-the-store.md). | `TestAHandoffThatWaitsForAFailingRangeHoldsUpNoOther` |
| Deleting and reading a local copy had no limit. A large commit that was given up while the disk hung kept its cell. | Both are left behind after 5 s, and reads go to the store until the disk answers. A purge still waits. | `TestNeitherAReadNorADropWaitsLongForADiskThatHangs` |
| A merge still read its local copy with no limit, to check and upload it, and kept its range's turn meanwhile. This is known from reading the source (a model). | Those reads are left behind after 5 s too, and the merge is made without the disk. | `TestAMergesUploadDoesNotWaitForADiskThatHangs` |

**Cost.** Tails may take an eighth more memory. The bytes of a local copy are copied once more in memory. A disk that stalls for 5 s loses the copy that was being written.
Each read of a local copy takes a goroutine and a timer. One range of several gets half the room for large commits, and three quarters of that for tails during a merge of over 5 s.

**Options.** Running the whole of a write in the goroutine that is left behind needs no copy, but its caller's own code would then go on after the caller had returned.
