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

## A letter that waited again was had twice

**Found by** the same model, in timeline 21718. It was first put down to the model's cells, which forget a day sooner than real ones, and said to need a stall of a day. That was wrong:
nodes on real engines did it in simulated time, with no stall.

**How it showed.** A sender is restored over more than a day, to when a letter waited that has since been had. The recipient later forgets it. A second restore takes both back to just after the first, and
a third takes the recipient alone forward again before the sender has had its receipt, which can take a second. The letter was had twice, and not listed.

**Cause.** Settling left such a letter waiting, since the recipient would refuse it. So the letter had a later date in the sender's history than the record of it in the recipient's.

**Fix.** A restored sender's waiting letters that the recipient has had are withdrawn, which is what their receipts would do. Any restore that brings one back withdraws it again.

**Cost.** One commit in settling for each such pair, in place of a delivery and its receipt. Not timed.

## What the model still shows

Timeline 29377 fails because the model is wrong: its cells forget as soon as the history has ended, and real ones a day later. The history's end passes a restore's target while it runs, and the sender forgets a run that is owed.
An owed letter arrived, and so left its sender, after that target. A real sender keeps a run until its letters left a day before the history's end. So the restore would have to last for over a day past the expiry of its target.
That is argued from the code, and was not run.

**Tests.** `TestALateLetterOfAnOldRunIsRememberedWhileItsArrivalIsInTheHistory` and `TestALetterThatWasHadDoesNotWaitAgainOnceItsSenderIsSettled` in `internal/node/settle`, and `TestWhatEarlierVersionsAndPurgesLeaveOpen` in `internal/protocol/letters`. A real history takes a day to expire, so none was run on real processes.
