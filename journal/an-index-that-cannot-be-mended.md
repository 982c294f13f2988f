# An index that cannot be mended stops the store

**The problem** (H11). With one entry corrupt in [both copies](two-copies-of-the-index.md), `sluice store` limped on. Calls that needed the block failed for good, listings too, and tables piled up, since no compaction could pass it.
[Two fixes](bug-stuck-index-fills-the-disk.md) had only slowed that: compactions rested, and bodies were rewritten apart from entries.

**The rule.** When the mender finds an entry of which no copy can be read, the store closes its index and refuses every request, naming the lost span of keys. `sluice store accept` writes the index afresh without that span.
The objects are then missing, which fleets notice and report as any other damage. The slowing, the rewriting of bodies, the blind write over a lost entry and the running on one copy are deleted.

| option | why not |
| --- | --- |
| Replicate the store | A first design put Raft at 4,000 to 6,000 lines, beside the store's 3,775, since packs of gigabytes need their own replication. It stays a stand-in. |
| Delete all self-mending, 782 lines | One flipped bit would then lose objects. |
| Drop the span unasked | Keys would read as absent, and the operator may have a sound copy of the disk. |
| Exit, and mend by a command on the directory | In Kubernetes nobody can run a command in a container that keeps exiting. |
| Cut out only the corrupt block | Older tables beneath it have values that it had replaced or deleted, and those would come back. |

**Finding the span.** A corrupt block does not say where it ends. The search takes the longest prefix of the last good key whose end can be sought, and then bisects each further byte. Trying each byte in turn would take thousands of failing reads.
In `TestDroppingAnUnreadableSpanKeepsTheRestAndBringsNothingBack`, a block of a table that has four costs 43 to 46 of 197 keys, and a corrupt footer costs the table's whole span, here all 197.
A key in the span is dropped even if a newer table has it, since the scan cannot reach it.

**What is lost stays lost.** A key and its ETag are only in the two copies. A third would only move the limit.

A second reader (a model) flipped a bit in both copies under a fleet of four nodes. The store stopped, `accept` dropped the span, and no cell answered with less than it had saved.
The span had three nodes' records, which sort just before the packs. [`fleet repair`](damage-and-repair.md) could not open those nodes' ranges, so their cells stayed down.

[A later fix](bug-two-flipped-bits-drop-a-span.md) mends flipped bits, and keeps the keys of the span that can be read.
