# SERVE10: Cold reads left a debt that stopped handoffs long afterwards

**Found by** an independent tester of the storage core (a model).

**How it showed.** For 20 s, requests read from the store faster than `rollout.bytesPerSecond`. Then all traffic ended. A move of 4 MiB had not ended a minute later.

**Cause.** What requests read is charged to the budget for copying, and they do not wait for it. Nothing bounded that debt.

**Fix.** Requests are charged at most seven eighths of the rate, with a second's worth ahead. The rest is forgiven. So copies always have an eighth, and the debt ends soon after the reads.

**What was not done.** A cap on the whole debt would let reads go uncharged whenever many copies were waiting.

**Cost.** While requests alone use all of a node's budget, the node reads an eighth of the budget more than it did.

**Test.** `TestReadsBeyondTheRateLeaveCopiesAShareAndNoLongDebt`, which fails without the fix.
