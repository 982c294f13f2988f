# DATA8: One flipped bit in the store's log or manifest lost writes

**Found by** an independent tester of the storage core (a model).

**How it showed.** One bit changed in the write-ahead log or the manifest of `sluice store`'s index. The store never started again. With the bit near the log's end it started without a word, and 7 to 10 of 200 cells lacked an acknowledged write.

**Cause.** [Both copies of an entry](two-copies-of-the-index.md) are in one record of one log until a flush. Pebble takes damage at a log's end for a write that a crash cut short.

**Fix.** Each log and manifest has a twin, which gets every write as a frame with its own checksums, and is synced with it. At a start, the store writes each sound frame back where the file differs.
If the twin is the damaged one, the file stands alone. Pebble's `OPTIONS` file has no checksum and could stop a start too, so it is deleted first. Pebble writes it afresh.

| option | why not |
| --- | --- |
| Flush at a clean stop | It does nothing after a crash, or for the manifest. |
| Record the last commit apart, and refuse a shorter log | The loss would be noticed and not mended, and that record needs a sync too. |
| Plain second copies | Telling which one is right would mean parsing Pebble's formats. |

**Two faults of the fix.** A twin whose file was missing was deleted as a leftover, as a tester of the fix (a model) showed. The file is now made again from it.
And Pebble reserves room for a log, but none was reserved for its twin, so the store exited when `TestRandomFaults` filled its disk. `TestATwinHasRoomWhereverItsLogHas` shows that.

**Cost.** Each commit's bytes are written twice, with two syncs at once. The logs take up to three times their room. A store of 0.4.0 gets its twins at its first start, and 0.4.0 ignores them.

**Changed tests.** The audit searches the store's files for names. It now joins a twin's frames, as it does a log's blocks, since a frame's head had cut an operator's name in two.
An independent reviewer (a model) found that both joins missed 7 of 43,300 names, in a store's first log. With its correction they miss none.
`TestSpaceIsReclaimed` leaves the logs out of its sum. It now leaves out the twin of each log that exists too.

**Test.** `TestDamageToAnyFileOfTheIndexButItsTablesLosesNothing`.
