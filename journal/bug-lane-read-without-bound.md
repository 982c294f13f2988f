# J19: A sealed lane was read whole into memory

**Found** in a bulk load on 1,000 nodes, where a relay that read a lane grew to 4.5 GB. It was seen once, and the cause is from reading the source (a model).

**Cause.** A relay bounds the batches that nodes still need. But a lane's slots stay until every node has passed them, and whoever sealed a lane kept all that was in them.

**Fix.** After each 64 MiB the reader reads its nodes' records, and drops the batches that those have passed. A trim mark only rises, so no fencer needs them.

**Cost.** One read for each node, for each 64 MiB kept. A smaller lane costs nothing. The 256 slots that are read at once come on top of the bound.

**Test.** `TestALaneIsReadWithoutKeepingAllThatItsNodesHavePassed`.

**Options.** Reading the records first would add a round trip to every recovery that has lost its relay.
