# At the storage quota, deleting a row was refused, and so were keyed reads

**Found by** an independent tester of the clients (a model).

**How it showed.** In a fleet at `limits.storage`, 38 of 50 requests that deleted a row got 503, and then 50 of 50 reads with an `Idempotency-Key`.

**Cause.** Each records its answer in the cell, and the quota counted that growth.

**Fix.** If the app has left an existing cell no fuller, its commit may pass the quota by an eighth. With no such bound, records would expire and the app
would fill their pages, over and over. The first attempt compared with the file's size after the app had run, which already had the app's pages, so it spared every write.

**Cost.** A fleet can pass its quota by an eighth. Under a quota, each transaction counts its pages twice.

**Test.** `TestAFullFleetRecordsDeletionsAndKeyedReadsUpToAnEighthMore` in `internal/node/migrator`.
