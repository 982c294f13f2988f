# J29: A relay could move a purged cell's batch past the purge's wait

**Found by** a developer's doubt (a model), and confirmed by reading and by a test of the relay's decisions. It was not shown on real processes.

**How it would show.** A node stops using a lane, and the relay's reads of that node's record hang, while its slots are saved. A purge has the node trim its log, notes which slots the lane has, and waits for those to go.
They do, since the relay moves a batch that seems stuck to a later slot. The purge ends, and the cell's bytes go on moving down the lane until the record can be read. A relay that wakes from a pause could do it once.

**Cause.** The relay took "not known to be passed" for "still needed", however old its knowledge was.

**Fix.** It moves a batch only if the node or its record has said in the last five seconds that it is needed. A purge looks at the lanes at least ten seconds after the nodes have trimmed.

**Options.** Waiting for the lanes twice only moves the bound. Reading every slot would cost each purge the lane's whole size.

**Cost.** While a silent node's record cannot be fetched, its lane is not trimmed, and purges wait for that. A record that is missing or damaged holds nothing up.

**Test.** `TestABatchMovesToALaterSlotOnlyOnItsNodesRecentWord`, in `internal/relay`.
