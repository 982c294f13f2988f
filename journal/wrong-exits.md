# A supervisor's word is not enough

## Problem

A reported exit did two things: it skipped the 3.1 s wait for the read lease, and it let the fencer delete the
seal. A cloned machine reports exits that never happened. In `TestAWronglyReportedExitLosesNoWriteAndAllowsNoStaleRead`
the fenced node then appended where its seal had been, and acknowledged writes that nobody would ever read.

## Writes

The seal now stays for good, so no write depends on a supervisor or a clock (be563bb). That leaves 5 bytes for each
fenced node. Deleting it after `AnchorTime` would have made writes depend on clocks. The node already read its
record every second, and now also stops when that is not open.

## Reads

| option | verdict |
| --- | --- |
| Always wait out the read lease. | A killed node's cells would wait 3.1 s, against a target of 0.5 s. |
| Believe the report unless the node answers. | A paused or hidden node does not answer, and wakes with its lease. |
| The controller checks the port. | It works, but the fencer's safety would rest on one more process. |
| The fencer calls the address in the node's own record, while it places the seal. | Chosen. |

Only a refused connection, or an answer that the node has stopped or that another has its port, ends the wait early.
The kernel accepts connections for a paused process, so silence proves nothing. The call overlaps four store round
trips, and `TestAKilledNodeIsRecoveredWithoutWaitingForItsReadLease` holds the time.

A stale read now takes two faults: a wrong report, and a network that refuses connections to a live port. Where a dead
node's address goes silent instead, as a container's may, failover takes the full 3.1 s. A preview's nodes cannot
open connections, and at first took their supervisor's word. `TestAPreviewWhoseExitIsWronglyReportedAnswersNoStaleRead` showed the stale read.

For them the controller now checks the port, for at most 250 ms, and says so in the order. Always waiting would have been simpler, but makes a crashed
preview wait 1.6 s. With the check it serves again within 0.5 s in the simulation. Waking needs neither, since a sleeping preview's range is unheld. The controller
sets `Exited` too only after the check, so an old node is as safe. A new node under an old controller waits out the lease.

## A copied directory

A supervisor adopted any living process that a record in its directory named. In a copy of a cluster on the same machine those were the original's, and deleting a
fleet killed them. Comparing the record's path with the directory's misses a copy that is mounted at the same path. The process's working directory can be
changed by the app, or deleted. So the record has the device and inode of the directory that it was written in, and the path is only for older records. A
copy leaves such a node out, as unknown, and offers only its own files for linking. Reused PIDs were already told apart by start time and boot. The
lock is on the directory itself, and sockets are found by path, so copies of those reach nothing.

## A log that has lost its end

A hole shows only if a later slot exists. But a node never trims its newest slot, a checkpoint names a position, and each
report has one. The fencer puts its seal above the highest that it knows, so the loss becomes a hole that later fencers
see too. If the slot before the seal is missing, nobody knows how many followed, and every range of that node refuses.

## What failed

The first version also called a log damaged when it had been closed below a reported slot. Seeds 506 and 1536 of the reckless
scenario showed that a retiring node leaves no seal, so its last append can land past its end (6b3b513).

Stopping on the record hid an older safeguard: with a retried append renewing the read lease, its test still passed, and
so did 2,000 seeds. A second test and the reckless scenario now keep the record from the node, and seed 59 finds it.

A fencer reads leases while it fences, and took a log that did not fit one for damage. The lease had only changed since,
by an import, which is in no slot. It now reads the lease again first (45b4a12).
