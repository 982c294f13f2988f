# Requests with heavy migrations starved mail

**Found by** an independent reader of the code (a model), as a lead. A test of the scheduler then showed it. It was not tried on a cluster.

**How it showed.** While large cells' first requests kept coming, 800 of them ran and one letter did.

**Cause.** The fix of D1 put such requests at the head of the line that mail, tasks' transactions and purges wait in. So those stood still until a node had migrated all of its large cells that were in use.

**Fix.** They have a line of their own, with all but an eighth of that time. It is shared by time and not by count, or letters that had expired while they waited would use up the turns.

**Cost.** Beside a backlog of mail, heavy migrations get an eighth less time.

**Test.** `TestHeavyRequestsAndOtherWorkStarveNeither` in `internal/node/sched`.
