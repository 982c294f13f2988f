# History expired under a restore, and a letter was lost

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With 20 s of history, a recipient went back while a large cell was still being read. The restore exited 0 with no broken letter, and he never got the payment again. Its listing called both cells `not-restored`.

**Cause.** Mail is settled last, from the states that cells went back to. Nothing held those, and a node takes a cell whose target is gone for one that was not restored.

**Fix.** While a restore holds mail, or a new leader has yet to learn whether one does, the leader's orders lengthen the history. Nodes of every version obey that.
A target can still expire just before the first such order, or be damaged. So the leader also counts the cells whose mail was compared, and fails the restore if one is missing that was not purged.
A listing says `unknown` where the history no longer shows the outcome.

**Cost.** Expired history stays in the store until the restore ends. Purges do not wait.

**Test.** `TestARestoreKeepsItsHistoryAndFailsIfThatIsGone`.
