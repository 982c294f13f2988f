# S7: An upload that landed late outlived its purge by up to an hour

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One attempt at an append landed 85 s late. The purge had returned, and the slot then had the cell's name and words until the hourly sweep.

**Cause.** A purge waits 10 s for uploads that were cut off, and then sweeps once. No wait can be long enough, since a store gives no bound.

**Fix.** A node repeats the purge's sweeps of its log, and of the cell's range if it holds that, after 10 s, 20 s and so on up to 640 s. So an upload stays about as long as it was late.
A bucket with versioning, the row's other half, [is noticed](purge-job.md#versioning).

**Options.** A longer wait slows every purge, and only moves the bound. Sweeping only on nodes that have cut an upload off would cost less, but every attempt that a retry or a hedge abandons would have to be counted.

**Cost.** Up to seven more flushes of each node, which purges that are close in time share.

**What remains.** A relay's late slot, and that of a node which has ended, wait for the janitor's round, every five minutes. A node that restarts forgets these sweeps.
The same holds for the pack of a large commit that a paused node finishes after the purge. By reading, it is named for a revision that the takeover has passed, so the holder's next sweep deletes it: one of these seven, or the hourly one.
No design closes this, since the store takes a write however late it comes, and a key that was never used cannot be fenced. More sweeps would only shorten the stay, which the manual bounds at an hour.

**Test.** `TestAnUploadThatLandsAfterItsPurgeGoesSoon`, in `internal/node/purging`. `TestK3_11AnUploadThatLandsLongAfterItsPurgeStays` shows what remains.
