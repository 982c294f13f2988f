# `send` saved a slow upload twice

**Found by** an independent tester of the clients (a model), in Chromium.

**How it showed.** A write of 4.4 MB was saved, and its answer lost as the network turned slow. The repeat began at once, took 12 minutes, and was saved too. `send` returned 200.

**Cause.** A cell knows a key for ten minutes. `send` bounded when a repeat may begin, but gave its upload time without a limit.

**A first fix, in the client.** A repeat whose answer has not begun eight minutes after the first try is given up, and `send` throws an `UnknownOutcomeError`.
The tester's script still failed, for all three of its cells. For two, `send` returned 200, most likely because Chromium made the repeat by itself, within the first try.
For the third it threw, but the write was saved again, most likely from bytes that were in the connection's buffers already. So no bound in the client is enough.

**Fix.** A gateway allows 30 s for each 128 KiB of a body, and a repeat has the same body as its first try. So a cell keeps a write's key longer by that much. The key's spare minute covers the last, partial piece.
A record already has its own time of expiry, so no format changes. A request that wrote nothing gets no more time, so a flood of failures holds a full cell's reserve no longer than before.
The tester's script passed in its one run, with one row in each cell.

A purge told a write's age from what was left of its key, and would have held the cell's name for all of the added time. It now takes such a write to be new.

**Cost.** The key and answer of a write of 4.4 MB stay for 27 minutes, and those of 64 MiB for four and a half hours. That also holds in a deleted cell.
A purge may hold the name for 45 s where it did not. By reading, a node of 0.4.0 that purges such a cell holds it for the added time.
With `send`, an upload that takes over eight minutes gets only its first try.

**What is left (DATA60).** Over HTTP/2 a connection's bodies keep the pace together, and a proxy that buffers hides it. So one body can be slower, and the client's bound stays.
Holding each keyed body to the pace would refuse sound uploads of many files on a slow link. Looking the key up before the body is read needs a new call from gateway to node. Neither was built.
By reading, the added time is also cut short where a purge's file of keys is deleted after an hour, where a preview's keys end after an hour, and where damage has cost a cell its keys.

**Tests:** `TestAWritesKeyOutlastsTheSlowestUploadOfItsRepeat`, `TestALongUploadsKeyOutlastsAPurgeAndDoesNotHoldItsName`, and "a slow repeat is given up before its cell forgets the key" in `typescript/test/client.test.ts`.
`TestDATA60ARepeatThatSharesASlowConnectionIsSavedOnce` shows what is left.

## What a tester of that fix found

An independent tester (a model) sent 1,314 repeats through deletions, purges, restores, imports, full cells and kills, also beside nodes of 0.4.0. None ran twice. But:

- A keyed request with a body of 1 MB that purged its own cell left the name in the store after 12.5 minutes. Its answer now gets no added time. `TestALongUploadThatPurgesItsCellHoldsTheNameNoLonger` failed before.
- A cell that is overwritten keeps the answers that end last, which are no longer always the newest (REST15, `uploads/newest_answer_gives_way.py` in `test/known`). The repeat gets 409, and does not run again. The fix was kept, since a write that is saved twice is worse.
- A purge on nodes of 0.4.0 was still waiting for such a key after 100 s, against about 60 s on new ones.
- The record of a redirect gets no added time, so the slow repeat of a redirected upload got 422 for a saved write. That is open, under DATA60, and has no test of its own.
- Since the answer to an upload that purges its cell gets no added time, its slow repeat purged the cell again, with a later write, in one run. That is open too, under DATA60, and has no test of its own.

**Since then,** [a gateway watches a slow upload's key](watching-a-key.md), and [the newest answers are kept](bug-retry-gets-a-stubs-status.md).
