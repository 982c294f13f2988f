# H11: One flipped bit in the store's index could not be mended

**Found by** an independent tester of the storage core (a model). It is only partly fixed.

**Cause.** A PUT first read the old entry, so an object whose entry was in a corrupt block could not be put back. And Pebble tries a compaction that meets such a block again at once, without end, and each try was logged.

**Fix.** A PUT without a condition goes ahead. The complaints are logged once a minute. The old body of such an object stays on the disk, and the store's totals count it.

**Test.** `TestObjectsWhoseEntriesAreDamagedCanBePutBack`.

**Still open.** Listings, deletions and conditional writes that meet the block fail. Compactions still fail and take a core, so the index grows.

**What was tried.** A block of bodies can safely be cut out once no object needs it, since a body has no older version. Iterating from both ends finds the gap, and Pebble's `Excise` accepted it, but the corrupt block
was still met by a scan afterwards. Probably the table that is left reads one block past its end, so the sound neighbours would have to move first. A block of entries cannot be cut out: its keys are unknown, and would then read as absent.
