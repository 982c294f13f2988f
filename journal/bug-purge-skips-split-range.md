# A purge left a cell in the pack of a range that had split

**Found by** an independent tester of the core (a model).

**How it showed.** The lease of a range that had split was missing for 45 s, and was put back. A later purge exited 0, and the pack from before the split still had the cell.

**Cause.** A sweep climbs from a range to those that it came from. It took a missing lease for the top of the fleet, and the node kept that depth for life.

**Fix.** An erasure climbs all the way each time, and fails if a range has packs and no lease. Routine sweeps forget the depth at each round.

**Cost.** An erasure makes two more calls to the store for each level above the fleet's first ranges.

**Test:** `TestAnErasureReachesASplitRangeWhoseLeaseWasMissing`.
