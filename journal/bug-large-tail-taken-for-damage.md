# KEEP2: The leader took a sound tail of over 1 MiB for damage

**Found by** a tester (a model), on real processes. One node's log had lost a slot, and had a tail object of 3 MB. The purge of another node's cell then never ended, and called that object damaged.
A rollback to a program of 0.5.0 served no cell for the same reason, and `fleet repair` offered to give the sound logs up.

**Cause.** Every role capped each read under `data/` at 1 MiB, to guard against a hostile preview, and `ErrTooLarge` is an `ErrDamaged`. Wills made tails far larger than that, and the leader had come to read them.

**Fix.** Only a preview's data has the cap on bytes. `cluster.DataOf` makes a fleet's part of the store for the leader, its commands, the gateways, the relays and the fences of `store move` and `store accept`. Listings keep their cap, since their callers page.

| option | why not |
| --- | --- |
| Stop calling `ErrTooLarge` damage. | 91 places test for damage, and previews rely on it: an oversized object must stop only that preview. |
| A second client without the cap. | It would have its own connections, gauge and position, so the store's health would be seen in halves. |
| Mark the read in its context, as urgent writes are. | Chosen. `bucket.Whole` does that, so no caller has to. |

**Cost.** The leader may hold a tail of many megabytes while it reads one.

**Tests.** `TestOnlyAPreviewsObjectsAreTooLargeForARole` draws sizes on both sides of the cap. The simulation's controllers now have the cap on bytes too.
