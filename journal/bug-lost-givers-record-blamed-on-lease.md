# KEEP5: A lost record of an earlier node was blamed on a sound lease

**Found by** a tester (a model), on real processes. After two rollouts the store lost the record of a node of the first release. The status called a lease "an older copy", and never named the record, though putting that back brought every cell back.

**Cause.** `lease.ReadWill` took a missing or corrupt record for "no will". The lease then seemed two epochs behind.

**Fix.** `ReadWill` returns the error. A reader still leaves such a lease with its holder, whose fencer refuses it, but says whose record it could not read. The leader then names that key. The fencer's own error now has the key too, where it had the node's name.

Our first try put a flag in the lease that was read. It was copied into every lease that was made from that one, and a test of splits found two equal leases unequal. So the reader keeps it.

**Test.** `TestTheRecordOfAnyEarlierGiverIsNamedIfItIsLost` removes or corrupts the record of each giver, in chains of one to four wills, and then puts it back.
