# S7: An upload that landed late outlived its purge by up to an hour

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One attempt at an append landed 85 s late. The purge had returned, and the slot then had the cell's name and words until the hourly sweep.

**Cause.** A purge waits 10 s for uploads that were cut off, and then sweeps once. No wait can be long enough, since a store gives no bound.

**Fix.** A node repeats the purge's sweeps of its log, and of the cell's range if it holds that, after 10 s, 20 s and so on up to 5,120 s, after which the hourly sweep comes sooner. So an upload stays about as long as it was late.
A bucket with versioning, the row's other half, [is noticed](purge-job.md#versioning).

**Options.** A longer wait slows every purge, and only moves the bound. Sweeping only on nodes that have cut an upload off would cost less, but every attempt that a retry or a hedge abandons would have to be counted.

**Cost.** Up to ten more flushes of each node, which purges that are close in time share.

**What remains (K3.11).** A relay's late slot, and that of a node which has ended, wait for the janitor's round, every five minutes. A node that restarts forgets these sweeps.
The pack of a large commit that a paused node finishes after the purge is named for a revision that the takeover has passed, so the holder's next sweep deletes it.
A holder sweeps a range five minutes after it got it, and then hourly. So by reading, an upload outstays the hour while its preview sleeps, or its range keeps moving. The manual used to promise the hour without that.

**No sweep closes this.** Take two runs that are alike until the purge returns. In one, a write that was cut off is lost, and in the other it is still on its way. Nothing that Sluice can ask tells them apart, and a store gives no bound.
So the purge returns in both or in neither. In the second the write then lands, and stays until the next look, however often that is.

The write would have to be refused, or to be unreadable. A first draft said that no design does either, which a second reader (a model) found untrue:

| design | why it was not built |
| --- | --- |
| Leave an empty object, for good, at each key that a write may still reach. | A process that died cannot say which those are. Each pack's key would have to be saved before its upload, and a program of 0.5.0 does not do that. |
| Encrypt each cell with a key of its own, which the purge empties. | Every new cell would wait for one more write, and every cold one for a read. Programs of 0.5.0 must be able to read all commits, and write theirs in the clear. |

So no fix exists while commits are in format 3 and such programs run. It is listed among the limits that another design could lift.

A third reader (a model) checked this against older data. The two runs differ in no stored byte, so the first half holds for any format. Formats 1 and 2 are in the clear too, so the second half holds for them, and sweeps go by keys, whatever an object's format.
The manual had left out the janitor's five minutes, and now has them.

**Test.** `TestAnUploadThatLandsAfterItsPurgeStaysNoLongerThanItWasLate`, in `internal/node/purging`.
