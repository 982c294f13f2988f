# O4, O5: Restores took forgotten records of mail for letters that were not had

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** O4: an operator raised `history` to reach a time that had just expired, and restored a sender. Its recipient got two old letters again, and nothing was listed.
O5: in a fleet that was older than its history, an undo listed a letter as `missing` that its recipient had had.

**Cause.** Cells drop the spans of letters that no restore can need, and two rules for that were wrong.

- They went by the `history` of the moment. But expired history is deleted only later, and can be reached again.
- Two states of a cell have dropped different spans. A restore took that difference for letters that it loses or gains.

The model of mail never dropped a span. Once it did, it showed a third: a restored cell dropped old spans at once, although the state that it had replaced shared only those with it.
After a few more restores, letters were listed wrongly, or were lost.

**Fix.** Spans go only a day after their range has deleted that part of its history (`Retention.Reach`). A recipient notes from when it remembers, and a comparison leaves out what is older (`letters.Memory`).
A cell that has been restored drops nothing until that restore has left the history.

| option | verdict |
| --- | --- |
| Never let a time come back once it has expired | An operator who shortens `history` by mistake could not reach data that is still stored. |
| Drop no span | 60 bytes for each pair and each move, for good. |
| Take letters below a state's lowest number for forgotten | Tried. Numbers fall when a sender goes back, so old extra letters were listed again. |
| Take two paths without a common run to share what they have forgotten | Tried. The model lost a letter by it within 500 timelines. |

**Cost.** Spans stay for a day or two longer. A recipient has one more row for each sender of which it has forgotten some, and one after a restore.

**Limits.** Longer runs of the model found [two more faults](bug-late-letter-of-old-run-is-forgotten.md).
A letter from before the history that was listed as extra once may not be listed when a later restore makes it so again.

**Tests.** `TestALongerHistoryDeliversNoOldLetterAgain`, `TestARestoreAndItsUndoListNoLetterThatOneStateHasForgotten` and `TestARestoredCellKeepsItsOldRecordsOfMailForAnotherHistory` in `internal/node/settle`,
and `TestSpansThatCellsHaveForgottenAreNeitherDeliveredNorListed` in `internal/protocol/letters`.
