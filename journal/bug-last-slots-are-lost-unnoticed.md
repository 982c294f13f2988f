# DATA22: A cell was served without its last writes, after the store had lost them

**Found by** the author of [the record of a log's end](lost-log-ends.md), and shown on real processes by an independent tester (both models).

**How it showed.** A node was killed, and its log's last five slots were deleted. The cell answered 200 with 25 of 30 acknowledged writes, and the fleet was `Healthy`.

**Cause.** The store's record of a log's end is written only every 1 to 1.5 s.

**Fix.** Before a write is answered, the node notes in its black box how far its log is saved. That costs no system call, and outlives the process. Its successor gets the box from the host, as it did already, and refuses a shorter log.

**Options.** A second PUT before each answer would double the time of every write, and a store that loses one object can lose both. Gateways know what they have answered, but a failover would have to wait for all of them.

**What is left.** If the node's host is lost or silent too, nothing outside the store knows of its last 2 s. The same holds for an app that links 0.4.0.

**Test.** `TestASuccessorNoticesThatTheVeryLastSlotIsLost`.

## A node that hung

An independent tester of the core (a model) froze the node instead, on a host that was well. The cell again answered 200 with 25 of 30 writes.
The box was read only after an exit, and went to another host only after one that the supervisor had seen.

Now the supervisor reads the number from each node's box four times a second, and once when it starts, and puts it in its answer to each watch. The leader adds the last that it has heard to the order to recover.
So a failover asks the host nothing, and a watch does not wait for the disk. A node is silent for longer before it is given up than the number takes to arrive.
Asking the host during the failover was rejected, since a host that has just fallen silent would hold that up.

The box of a preview was at first read only [once its node had ended](bug-preview-never-suspends.md), and a preview served 25 of 30 writes. It is now [read as untrusted input](who-vouches-for-a-store.md#a-previews-log-end-data22).
None is read in a copy of a supervisor's directory.

`TestAHostTellsHowFarANodesLogIsSaved` and `TestASuccessorIsToldWhatTheHostKnowsOfAHungNodesLog` show the two halves.

## Why the rest stays

Take a node that saved 25 writes and died with its host, and one that saved 30, of which the store lost five. If no record of the end was written in between, the store has the same objects in both, and the first must be served.
Only a third party that heard of each write before its answer can tell them apart. A gateway has, but it may be on the lost host, and the leader hears only afterwards.
So a whole fix makes every write wait for a second machine as well as the store, and every failover for that machine's word. That is a second store, and cells would stay down whenever it was lost with the node. It was not built.
