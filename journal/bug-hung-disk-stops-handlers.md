# SERVE5: A hung disk stopped every request of its nodes

**Found by** an independent tester of the storage core (a model).

**How it showed.** While a host's file system was frozen, even reads of cells in memory got 504.

**Cause.** The black box was a mapped file on that disk. A write to it faults once its page has been written out, and the fault waits for the disk. The handler has a lock that all need, and Go's collector waits for its thread too.

**Fix.** The supervisor gives each node a file in memory, and the node maps that. When the node ends, `sluice-parent` copies it to the disk before it records the exit.

The parent can die with the node. So a goroutine also copies the box to the disk four times a second. The end of the log is [written before each answer](bug-last-slots-are-lost-unnoticed.md), as before,
but an answer waits for that for at most 50 ms, and then none waits until the disk has taken a write.

**Options.** A system call for each handler would wait for a busy disk. A file in `/dev/shm` would be left behind by every cluster that is killed.

**Tests.** `TestANodeWritesToNoMappingOfADisk` in `test/e2e`, `TestABlackBoxInMemoryIsSavedWhenItsNodeEnds`, `TestTheFileFollowsABoxThatIsInMemory` and `TestOnlyOneAnswerWaitsForAHungDisk`. The tester's script passes.

**Cost.** Each batch of the log takes one small write to a file before its answers, and a failover waits for the copy of about 200 KB. Neither has been timed.
If the parent dies with the node, the box's handlers can be a quarter of a second old. If the disk was stalling too, so can its end of the log, for as long as the stall.
A node under a supervisor of 0.4.0, or on a host that refuses `memfd_create`, maps the disk's file as before.

## What is left

An independent tester of this fix (a model) found that a handler which logs a line waits for as long as the disk hangs. So does one that panics, since Sluice logs that. Other handlers go on.
A node's output is a file on that disk, so that no line is lost while no supervisor runs.

A pipe to `sluice-parent` would end the wait, but the parent would have to drop lines, and a node would lose its output when the parent dies. That has not been tried.
The tester's script is `across/hung_disk_stops_handlers_that_log.py` in `test/known`.
