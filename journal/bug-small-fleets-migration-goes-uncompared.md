# A small fleet's migration was compared on empty cells only

An independent tester who came to Sluice as a newcomer (a model) wrote a balance into each of eight cells, and deployed a migration that zeroed it. No difference was found.

A holder took idle cells from its first 8 ranges, which had none. The only other samples were cells as their first write had found them, which is empty.

A holder now lists all its cells, and takes 32 spread over their sizes, and 8 that have timers. A cell that was empty is no sample of a migration. If the node has cells, the route `Migrations` is owed a trial like any other.
Nodes of 0.4.0 still choose by the order's ranges, of which they now get 64. More ranges alone would not do, since a small fleet that may grow has thousands.
The cost is one listing of a node's cells in each round.

`TestAMigrationIsTriedOnEachCellOfASmallFleet` shows it.
