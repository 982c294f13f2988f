# R12: `drain --wait` returned while the host served cells

**Found by** an independent tester of the controller (a model).

**How it showed.** The host's supervisor was stopped, and the leader had changed. The command said "drained" with 74 of 200 cells still there.

**Cause.** A leader learns a node's host only from the supervisor. The node had none, so it was neither counted nor moved.

**Fix.** A node whose host is unknown may be on any host that has not answered this leader. It counts for each of those, and is moved if one of them is drained.
At worst that moves a node on another silent host, which is harmless.

**Tests:** `TestANewLeaderDrainsAHostThatItHasNotHeardFrom`.
