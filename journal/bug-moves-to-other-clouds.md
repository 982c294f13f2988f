# Three faults of a cluster on Azure or Google

**Found by** a tester (a model), as SIDE5, on emulators behind a front that follows the clouds' documentation.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `store move`, a held group's cells were not served. | The check of programs stopped at the last completed release. | It also checks the releases in `Progress.Kept`. | `TestTheProgramOfAHeldGroupMustReachTheNewStoreToo` |
| A repeated move copied everything again, with the cluster down. | A copy was known only by an equal ETag, and these clouds' ETags name a version. | Before it closes the old store, a run notes both ETags of each copy in `meta/moved`. The note goes when the store opens. | `TestARepeatedMoveToAnotherCloudCopiesOnlyWhatHasChanged` |
| With an account key, a clock that was 20 minutes slow stopped all writes. | Azure's library dates requests by the local clock. | After a 403 whose `Date` is far from the request's, the driver dates by the store's clock, and the call is tried again. | `TestAWrongClockIsNotShutOutOfAzureButAWrongKeyIs` |

Trusting the size of a pack would have needed no note. But a corrupt pack that is put back between two runs has the same key and size, and the new store would have kept the corrupt copy.

**Cost.** One more listing of the target, and a note of about 150 bytes for each object. A run that ends within its first pass leaves no note, so its repeat starts over, while the cluster serves.
