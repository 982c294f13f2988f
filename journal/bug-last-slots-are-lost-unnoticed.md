# DATA22: A cell was served without its last writes, after the store had lost them

**Found by** the author of [the record of a log's end](lost-log-ends.md), and shown on real processes by an independent tester (both models).

**How it showed.** A node was killed, and its log's last five slots were deleted. The cell answered 200 with 25 of 30 acknowledged writes, and the fleet was `Healthy`.

**Cause.** The store's record of a log's end is written only every 1 to 1.5 s.

**Fix.** Before a write is answered, the node notes in its black box how far its log is saved. That costs no system call, and outlives the process. Its successor gets the box from the host, as it did already, and refuses a shorter log.

**Options.** A second PUT before each answer would double the time of every write, and a store that loses one object can lose both. Gateways know what they have answered, but a failover would have to wait for all of them.

**What is left.** If the node's host is lost or silent too, nothing outside the store knows of its last 2 s. The same holds for an app that links 0.4.0.

**Test.** `TestASuccessorNoticesThatTheVeryLastSlotIsLost`.
