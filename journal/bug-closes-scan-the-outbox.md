# Each socket's close read its cell's whole outbox

**Found by** an independent tester of the clients (a model).

**How it showed.** One client had stopped reading, so 80,000 short broadcasts waited. Then 2,000 other clients left. For 64 s, 63 of 70 requests to the cell got 503.

**Cause.** Each close ran a `DELETE` of the outbox, on the condition that no socket was left. SQLite visited every row, though the condition was the same for all.

**Fix.** The condition is a statement of its own. The tester's 2,000 calls of `OnClose` then took 1 s, and no request was refused.

**Cost.** None. **Test.** `TestOnlyTheLastSocketsEndReadsTheOutbox`.
