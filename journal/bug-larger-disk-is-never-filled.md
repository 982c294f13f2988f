# SERVE10: A disk that had once been too small was never filled

**Found by** an independent tester of the storage core (a model).

**How it showed.** `limits.disk` was raised from 16 MiB to 32 GiB, for 94 MiB of cells. A minute later the node still kept 16 MiB, and so did the warm copy.

**Cause.** A range that has only its working set on the disk stays so when it moves, or nodes would fill their disks in the middle of every rollout. It lost that mark once it was whole, but nothing made it whole.

**Fix.** A node cannot tell whether it will keep the ranges that it has, so the leader says: each order for a report has `AtRest` if no rollout is open and no step, repair or split is wanted.
A node whose packs fit then fetches what it lacks. It counts as restoring, so that such nodes share the fleet's budget. That would close the gates, so the copies are cancelled as soon as the leader wants a step.

**A wrong guess.** The copies first stopped at their next chunk. At a small budget they waited seconds for that chunk, and held the gate.

**Cost.** After a fleet has got more disk, more nodes or less data, its nodes read the rest of their packs once, within `rollout.bytesPerSecond`. While two or more do, compaction and warm copies give way, as after a failover.

**Tests.** `TestALargerDiskIsFilledWhileTheFleetIsAtRest` fails without either safeguard. `TestAFleetIsAtRestOnlyWhileNoStepIsWanted` has the leader's rule.
