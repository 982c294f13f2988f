# DATA24: A restored backup lost the feed's waiting entries

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Five entries waited while a backup was made. It was restored into a new cluster, and the consumer got neither those nor a `gap`.

**Cause.** A backup dropped the outbox, and a restore kept only the entries of the cell that it replaced.

**Fix.** A backup keeps the outbox. Its restore sends those entries at their old positions, ahead of `restore`, unless the replaced cell shows that it made them itself. A consumer that has had them skips them as repeats.

**Cost.** The first backup after an upgrade reads every cell afresh. Backups of 0.4.0 still lack the entries.

**Test.** `TestEntriesThatWaitedInABackupAreSentAfterItsRestore`.
