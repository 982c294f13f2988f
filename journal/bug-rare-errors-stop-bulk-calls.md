# Rare errors of a store stopped a whole backup or purge

**Found by** a tester (a model), as SIDE4.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On Azure or Google, with 1% of calls failing, a purge never ended. | A delete of 1,000 keys is 1,000 calls, and one failure had the caller repeat them all. | Only the keys that failed are sent again, for as long as that gets further. S3's batches share the loop, and now use it for every passing error. | `TestADriverDeletesAgainOnlyTheKeysThatFailed`, `TestOnlyTheKeysThatFailedAreDeletedAgain` |
| A small fleet could not be backed up to Google. | Every empty range has the same index, and so the same key. Google takes one write a second of a key. | A throttled write is done if the store has its very bytes. | `TestAThrottledWriteIsDoneOnlyIfTheStoreHasItsContent` |

Remembering each key that a run has written would save the throttled calls too. But it takes memory for each blob, and a backup keeps even its entries out of memory.

**Cost.** One read for each throttled write of a backup.
