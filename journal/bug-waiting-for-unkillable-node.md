# N40: A drain, or a rollout, waited for ever for a node that cannot be killed

**Found by** reading the source (a model), and shown on real processes with a tracer that holds a node in its exit, as a disk that hangs would.

**How it showed.** The node's cells had moved, and `drain --wait` timed out after 100 s. So did `deploy --wait`.

**Cause.** A drain waited for every process on a host that answers. A rollout gave up on one only if this leader had fenced it, which a node that has handed its cells over never is.

**Fix.** One rule for both: nothing waits for a node that holds nothing, and still runs 70 s after it was given up. `sluice hosts` no longer counts it, and `sluice ps` still lists it.

**Cost.** A supervisor that drains its own host still waits, for up to `--drain-timeout`.

**Test:** `TestNothingWaitsForEverForAnEmptiedNodeThatCannotBeKilled`.

## K4.14: The host was then called drained

That fix had `drain --wait` exit 0, and `sluice hosts` say `Drained`, while a process was stuck on the host. The leader now lists such nodes apart. The host stays `Draining`, and the wait ends as soon as before, but names the node and exits 1.

**Tests.** `TestAHostIsNotCalledDrainedWhileItsNodeCannotBeKilled` in `internal/cli`, and the test above, which now demands the node's name.

**Still open.** A drain waits if the release no longer starts and has no other node. The drained node is then the only process that can serve its cells, so ending the drain would take them down. A deploy or a rollback ends the wait.
