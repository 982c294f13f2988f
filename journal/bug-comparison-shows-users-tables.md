# A comparison showed the names that users had given to tables and columns

**Found by** an independent tester of the gate (a model). An app let its users name tables and columns. A difference in one was shown under those names, in the status, the events and the controller's log, also after the cell's purge.

**Cause.** Keys, headers and paths were shown only if the program spells them, but every name in a cell's schema was taken for the app's.

**Fix.** Tables and columns pass the same test, on the node. A hidden name has a tag of two bytes, which is never shown, so that noise in one column seldom covers a difference in another.

**Cost.** An app's own table or column is a star too if its name is made at run time, has more than 3 digits or 40 characters, or is not in ASCII.

**Test.** `TestUsersNamesForTablesAndColumnsAreNotShown`.
