# N21: A recipient forgot a letter whose arrival was still in the history

**Found by** the model of mail, in timeline 7000. Its history is as short as five commits.

**How it showed.** After two restores and an undo, a letter was extra, and was not listed.

**Cause.** A recipient forgets a span once a later one had begun before the history. That assumes that a span ends when the next begins. But an undo brings back a waiting letter of an old run, which then extended its old span.

**Fix.** A letter extends a span only if its run is the one that the cell had last from that sender. Otherwise it begins a span, with its own date.

**Options.** Dating the old span anew would make two states disagree on which letters the other has forgotten. Comparing with the dates of the sender's other spans would read them all for each letter.

**Cost.** One lookup by key for each letter, of a row that the same commit writes anyway.

## A letter that had been had was listed as missing

**Found by** the same model, in timelines 34984 and 45828, once the first fault was mended.

A chain of restores that is longer than the history brings back the sending of a letter whose recipient has forgotten it. The sender knows that it was delivered, and the recipient has no record, which was taken for a purge.
An operator who made good that `missing` letter would have paid twice.

The cells cannot tell this from a letter that the recipient has lost in a restore before the history. So if the recipient has forgotten any of that sender's letters, it is now listed as `unknown`. As before, it is not delivered.

## What the model still shows

Its cells forget as soon as the history has ended, and real ones a day later. Two timelines fail for want of that day, as they did before these fixes.

| timeline | what happens | what real cells would need |
| --- | --- | --- |
| 29377 | The history's end passes a restore's target while it runs. The sender forgets a run that is owed, and a letter is lost unlisted. | A restore to near the history's end that lasts for over a day. |
| 21718 | A letter that was had waits again after a restore. The recipient forgets it, two more restores bring that state of each back, and it is had twice. | A restore to near the history's end, whose sender then delivers nothing to that cell for over a day. |

**Tests.** `TestALateLetterOfAnOldRunIsRememberedWhileItsArrivalIsInTheHistory` in `internal/node/settle`, and `TestWhatEarlierVersionsAndPurgesLeaveOpen` in `internal/protocol/letters`. A real history takes a day to expire, so neither was run on real processes.
