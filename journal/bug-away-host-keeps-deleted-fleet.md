# A host that was away kept a purged cell, once its fleet was deleted

**Found by** an independent tester of the product's guards (a model). A host with a warm copy and an old log was paused, a cell was purged, and the fleet was deleted. The host came back, and erased nothing.

**Cause.** The list of hosts that had missed a purge went with the fleet's record. The deletion told only the hosts that answered, once, and ignored their failures.

**Fix.** The note that a deleted fleet leaves in the store now stays until every listed host has deleted the fleet's logs and copies. The leader offers that order every 3 s to each host that has not taken it, and a new leader begins again from the note.
A log whose node's record is lost is not deleted, so the order now erases its lines about cells.

**Test.** `TestAHostThatMissedAFleetsDeletionIsToldWhenItReturns`, which also replaces the leader.
