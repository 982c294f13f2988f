# L23: Tasks whose cells had moved were taken for lost, within their grace

**Found by** independent testers of partitions and of the clients (models).

**How it showed.** In fa2ef7c, a 12 s pause of the store gave 20 of 20 running tasks `ErrTaskLost`. Since a holder counts a task as alive while
one of its messages is unanswered, that case passes. But in a plain rollout, 15 of 60 results of 900 kB were still dropped while their cell was busy.

**Cause.** A task's heartbeat was its next parcel, and it has one on its way at a time. A link leaves a long body unread until the cell's earlier ones
are done with, so the holder heard nothing. Heartbeats also stopped with the grace, although a result has 30 s more.

**Fix.** Heartbeats are empty parcels of their own, and go on for as long as the task's node tries to tell its result. Holders of any version
take them. Hearing a task before its body is read would have needed a new field in the link.

**Cost.** A moved task can have two messages waiting for its cell.

**Test.** `TestATaskOutlastsTheWaitOfItsLongResult` in `internal/node/tasks`.
