# A fenced node that could not be killed kept every rollout open

**Found by** an independent tester of the storage core (a model).

**How it showed.** A host's disk hung. Its node was given up and fenced, but its process could not end. A later rollout moved every cell, and then waited for that exit for ever.

**Cause.** A rollout ended only once no needless process was left on a host that answers.

**Fix.** It no longer waits for a node that was fenced over 70 s ago: its minute to wake, and 10 s for the kill. Such a node can save and answer nothing. The controller still tries to kill it.
Forgetting the node was the other option, but its host goes on listing it. A drain of that host still waits for the process.

**Test:** `TestAFencedNodeThatCannotBeKilledKeepsNoRolloutOpen`.
