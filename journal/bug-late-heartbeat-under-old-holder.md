# A new node's heartbeats lost more tasks under a holder of fa2ef7c

**Found by** a developer (a model), while [tracing a chaos run of mixed versions](chaos-of-mixed-versions.md).

**How it showed.** Cells with running tasks moved to an app of fa2ef7c, as in a rollback, and the store was then cut off for 8 s. If this version ran the tasks, 49 of 160 got `ErrTaskLost`. If fa2ef7c ran them, 3 of 160 did.

**Cause.** That holder answers a heartbeat only once the store is back, and goes on checking meanwhile. A node of fa2ef7c then sends its next at once. This version first slept for 1.7 s, which is a third of the time between two checks.

**Fix.** The interval runs from the sending of a heartbeat, not from its answer. The same run then lost 9 of 160, against 10 of 160. What is left is that holder's own fault, L23.

**Cost.** None: a task still sends at most one heartbeat in each interval.

**Test.** `TestAHeartbeatThatWasAnsweredLateIsFollowedAtOnce` in `internal/node/tasks`.
