# A saved write ended in 422 after a redirect

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A POST with a UUID for its key was saved and answered 303, and the GET that followed got 422. A request was redirected to one that purged the cell, and its repeat got 422.

**Cause.** [The earlier fix](bug-send-reports-saved-write-as-failed.md) let only `send`'s keys pass on a GET. It also passed over the stub that a purge leaves of a redirect, and took the purge's record for another request's.

**Fix.** A GET or HEAD with the key of a write that redirected now runs, and leaves no record under the key. A request that may be the one of a redirect's stub is told how the key's other request ended: 409, or the status of its failure.

**What that left.** A GET that wrote still got 422, since a record had no method, and the GET might have been the first request with a new cookie. And a nearly full cell dropped the record of a redirect that wrote nothing, so its repeat got 422.

**Second fix.** A write's redirect now records that it answered no GET or HEAD. One GET with its key may then write, and gets a record beside it. Where a GET may be a repeat, its write is undone, and it gets 409, which says that the key's request has run.
A redirect that wrote nothing is kept as a failure is, until its key expires. We had feared that anybody could fill a cell so, but the bound on failures serves for both.

**Cost.** A cell that is crammed with records gives 503 in place of a keyed redirect. A program of 0.4.0 does not know the GET's record, so after a rollback it may give a repeat 422.

**Test.** `TestAReadMayFollowAWritesRedirectWithAnyKey`, `TestAGetThatFollowsAWritesRedirectMayWriteOnce`, `TestARepeatIsRedirectedToItsWriteInAFullCell`, `TestAFloodOfRedirectsDoesNotLockACell` and `TestTheRepeatOfARedirectedPurgeIsToldThatItRan`.
