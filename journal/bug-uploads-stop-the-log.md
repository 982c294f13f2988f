# SERVE5: Slow large uploads stopped a node's log

**Found by** an independent tester of the storage core (a model).

**How it showed.** The store took 8 s for an upload of 3 MB, and 60 cells kept writing that much. Cells that wrote 100 bytes waited up to 5.6 s, and two sound nodes were given up in 20 s.

**Cause.** A batch of the log of over 256 KiB went by the 32 connections for large writes, and the uploads had them all. Later batches and heartbeats wait for that batch.

**Fix.** Large batches, and large records such as leases, have 32 connections of their own.

**Test.** `TestALargeBatchDoesNotWaitForUploads` in `internal/engine/nodelog`, which hung before. In the tester's script, on a busy machine, the longest wait is now 1.8 s, and no node is lost.

**Cost.** A process can have 32 more connections to each of the store's endpoints.
