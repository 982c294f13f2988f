# DATA24: A restored backup lost the feed's waiting entries

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Five entries waited while a backup was made. It was restored into a new cluster, and the consumer got neither those nor a `gap`.

**Cause.** A backup dropped the outbox, and a restore kept only the entries of the cell that it replaced.

**Fix.** A backup keeps the outbox. Its restore sends those entries at their old positions, ahead of `restore`, unless the replaced cell shows that it made them itself. A consumer that has had them skips them as repeats.

**What that missed.** A tester of the fix (a model) showed that deleted and purged cells still lost theirs, with the `delete` or `purge` itself. The backup's index now has those entries, and no file.
A restore sends them with one more `delete`, unless the name is in use.

**Cost.** The first backup after an upgrade reads every cell afresh. Backups of 0.4.0 still lack the entries.

**Tests.** `TestABackupKeepsTheEntriesOfADeletedCell`, `TestEntriesThatWaitedInABackupAreSentAfterItsRestore`.

**What that broke.** An independent tester of the operator's tools (a model) made a backup in mid-upgrade, with the command of 0.4.0, from TypeScript nodes that were already new.
That command saved a deleted cell as a file of no bytes. The backup verified, and each restore stopped at that cell. A node now sends a deleted cell only to a command that asks for them, so such a backup lacks its entries, as any of 0.4.0 does.
`TestAnEarlierCommandIsSentNoDeletedCell` failed before, and the tester's script now passes.
