# A repair ended with ranges still closed

**Found by** a tester of the operator's tools (a model), in two ways.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a lost slot, `fleet repair --yes` exited 0, and 193 of 200 cells got 503. | The command took the first survey in which the log's ranges had nodes. A node lists a range only once its load has failed. | The command asks about every range of a log that it has given up, and that call waits for the load. It also waits while such a range has no node. | `TestARepairAwaitsAndAsksAboutEveryRangeOfALogThatItHasGivenUp` |
| In a fleet at `limits.storage`, every repair exited 1. | A repair adds Sluice's own records to each cell, and the quota refused that. | The quota refuses no commit of a repair. Senders that queue letters again, for a repair or a restore, may use the room that is kept for Sluice's records. | `TestTheQuotaRefusesNoCommitOfARepair` |

That room is an eighth of the quota, which would not do for the repair itself: a backup's state may be larger than what is left, and many small cells each grow by some pages.

**Cost.** One more call for each range of a lost log. A repaired fleet may be over its quota, and then reads and deletes as any full one does.
