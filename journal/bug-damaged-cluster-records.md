# H4: A damaged list of drains, or leader's record, stopped every controller

**Found by** an independent tester of the storage core (a model). One flipped bit made each controller exit. Deleting `meta/leader` made epochs, and so nodes' names, repeat.

**Cause.** Either error ended the controller, though neither object is needed to repair a fleet.

**Fix.** The leader goes on without the list of drains, and names it in its log, in an event, and to `sluice drain`. A corrupt leader's record is replaced after the usual wait. The new epoch, also for
a missing record, is 1,000 above the last that any fleet's record has. A leader whose record has vanished or gone back still exits, since the whole store may have.

**A fault of that fix.** An independent tester (a model) put the last good record back after the epoch had jumped. Each new leader then found a later epoch in a fleet's record and quit, a thousand times over. A controller
now campaigns above any epoch that it has seen: `TestAnOlderCopyOfTheLeadersRecordStopsNoRepair`.

**Cost.** While the list is damaged, a new leader may start nodes on a drained host. If the leader's record is lost before any fleet has been deployed, epochs still begin again.

**Test.** `TestADamagedRecordOfTheClusterStopsNoRepair`.
