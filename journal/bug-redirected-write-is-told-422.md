# A saved write ended in 422 after a redirect

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A POST with a UUID for its key was saved and answered 303, and the GET that followed got 422. A request was redirected to one that purged the cell, and its repeat got 422.

**Cause.** [The earlier fix](bug-send-reports-saved-write-as-failed.md) let only `send`'s keys pass on a GET. It also passed over the stub that a purge leaves of a redirect, and took the purge's record for another request's.

**Fix.** A GET or HEAD with the key of a write that redirected now runs, and leaves no record under the key. A request that may be the one of a redirect's stub is told how the key's other request ended: 409, or the status of its failure.

**What is left.** If that GET writes, it is undone and still gets 422. A record has no method, so the GET may be the first request again with a new cookie, and would be saved twice.
A nearly full cell may drop the record of a redirect that wrote nothing, and a repeat then gets 422 too. To keep such records would let anybody fill a cell with them.

**Test.** `TestAReadMayFollowAWritesRedirectWithAnyKey` and `TestTheRepeatOfARedirectedPurgeIsToldThatItRan`.
