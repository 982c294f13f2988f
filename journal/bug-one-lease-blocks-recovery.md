# H3: One unreadable lease kept all of a lost machine's cells down

**Found by** an independent tester of the storage core (a model). The store failed every request for one lease, and a machine was lost with the leader. None of its 65 cells recovered.

**Cause.** A new leader took in the leases that it read only once all had come, retried each without end, and read no others meanwhile.

**Fix.** It takes in what has come every 2 s, and starts further reads beside those that hang. The status names a lease that the store does not give. It costs nothing.

**Test.** `TestALeaseThatCannotBeReadHoldsUpOnlyItsRange`.

**Options.** To take in each lease at once would split a node's recovery into many orders. A time limit on each read would add to the queue of a store that is only slow.
