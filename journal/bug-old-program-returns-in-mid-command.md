# A program of 0.4.0 took imports and backups that it harmed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A rollback to such a program came in the middle of `fleet import --replace`, and 23 of 40 cells lost their later writes. A backup was restored into a fleet of such a program, and the feed's waiting entries were dropped. Both commands exited 0.

**Cause.** The command asked for the program's version once, as it began. And the restore objected only to the entries of deleted cells, though 0.4.0 drops those of every file.

**Fix.** The leader checks the version at each visit, once it has picked the node. A backup's index says which cells have waiting entries.

**Left.** A backup of a program of 0.4.0 lacks the entries, as it did then.

**Tests:** `TestAProgramThatARollbackBringsBackGetsNoCellsThatItWouldHarm`, `TestABackupSaysWhichCellsHaveWaitingEntries`.
