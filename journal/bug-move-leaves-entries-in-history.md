# A moved cell's waiting entries stayed in the old place's history

**Found by** reading the design of moves.

**How it showed.** Entries that waited for the consumer outlast the old place's purge, on purpose. Once they were taken, their payloads stayed in the history.

**Cause.** Nothing purged the cell a second time.

**Fix.** The commit that removes the last payload purges the cell again, and so sends a second `delete`. To refuse a move while entries wait would refuse every busy cell, and to delay the first purge would keep all of the data while a consumer is away.

**Tests.** `TestAMovedCellsWaitingEntriesStayForItsOldFeed`.
