# H11: One flipped bit in the store's index could not be mended

**Found by** an independent tester of the storage core (a model). It is fixed for bodies, which are nearly all of the index, and only partly for entries.

**Cause.** A PUT first read the old entry, so an object whose entry was in a corrupt block could not be put back. And Pebble tries a compaction that meets such a block again at once, without end, and each try was logged.

**Fix.** A PUT without a condition goes ahead. The complaints are logged once a minute. The old body of such an object stays on the disk, and the store's totals count it.

Once Pebble has met damage, and all that is in use can be read, the store writes that into one new table, which replaces the whole index in one step. So a corrupt body is gone once its object has been put back or deleted.

**Cost.** Writes wait while the index is rewritten, which takes as long as copying it. Until then the store reads it through for a tenth of the time.

**Tests.** `TestObjectsWhoseEntriesAreDamagedCanBePutBack`, `TestTheIndexIsRidOfADamagedBodyOnceNoObjectHasIt`, `TestWritesBesideARewriteOfTheIndexAreKept`.

**Still open.** A block of entries cannot be left out: its keys are unknown, and would then read as absent. Listings, deletions and conditional writes that meet it fail. Compactions still fail and take a core, so the index grows.
So it is with a table's last body, which a search for what follows has to read. If the block has the store's own history, the store does not start.

**What was tried.** Cutting out only the corrupt block, with Pebble's `Excise`, left it in the way of a scan. Cutting out all the bodies of its table worked, except for the last body: **then every entry in that table was lost**.
To cut a table, Pebble 2.1.7 seeks to the cut, and takes a failed read for the table's end. Replacing everything cuts no table.
