# J18: A deleted or replaced cell forgot senders, and could get a letter twice

**Found by** an independent reader of the code and the manual (a model). It was not seen on a cluster.

**How it showed.** A sender that has not heard of a delivery sends the letter again. Its recipient knows it by a row for that sender. An overwrite passed on only the latest 100,000 rows, and a deleted
cell kept them for 11 minutes.

**Cause.** The first limit was meant to keep the rows within one transaction. But a transaction has no such bound, and a large file is stored as a pack.

**Fix.** All rows are passed on. They were within `limits.cell` before.

**Cost.** Overwriting a cell takes time and memory for each of its senders.

**Test.** `TestACellsNextContentKnowsAllOfItsSenders`, in `internal/node/celldb`.

## A repeat after the remnant had gone

A letter was still delivered twice if its receipt was lost, its recipient was deleted, and its sender could not try again for 11 minutes. On real processes, a partition of 13 minutes between two hosts showed it.

**Cause.** A recipient that has forgotten a letter is in the same state as one that never had it, and so is the sender, whose receipt is missing in both cases. So somebody must remember
the delivery for as long as the sender may repeat it, and that has no bound. A remnant kept it for a fixed time.

**Fix.** A deletion keeps every run that its sender is not known to be done with. Once such a run has been silent for eight minutes, the remnant's node asks the sender's holder
which letters wait there for this cell (`mail/inquiry.go`). If the cell has had none of them, the run is closed, and goes after 45 s, which is longer than any attempt that was on its way.
Without an answer it stays, and is asked about at the remnant's next wake. So an error here keeps a name for longer, and loses no letter.

The question goes by the sender's digest, since no name is kept. Its holder opens only those senders that have a wake time, as each with mail does. A closed run has the `replaced` mark of a
superseded one, so the format is the same.

| option | against |
| --- | --- |
| Keep the remnant for good | A deleted cell's name must leave the store, and a purge waits for that. |
| Keep it for a day | It only moves the bound, and wakes each such cell every minute meanwhile. |
| The sender drops a letter whose outcome has been unknown for ten minutes | It loses letters that never arrived, in any long outage. |
| An expiring remnant leaves its rows in the store under its name's digest | A restore queues old letters on purpose, and the rows would have them skipped. That trades a rare repeat for a rare loss. |
| Look in the deleted cell's history | A purge erases that, and it only moves the bound to `history`. |
| The sender reports each receipt that it has saved | One more message and commit for every parcel, to serve the few cells that are deleted. |

**Cost.** A deleted cell that has ever had mail leaves a remnant for at least 47 s, with a row for each sender, and takes one more commit for each 2,000 of them. Its purge keeps the name for
as long. It also waits for any sender that is damaged, out of reach, or on a node of fa2ef7c, which cannot answer.

**Limits.** A node of fa2ef7c still lets a remnant go after 11 minutes. It also records no sender's place, so a sender whose letters only such nodes have taken is forgotten as before.

**Tests.** `TestALateRepeatOfALetterDoesNotReachItsDeletedRecipient`, `TestAPurgedNameStaysUntilItsSenderIsDone` and `TestADeletedCellOutlastsItsOldLettersOnlyForALateAttempt`, in `internal/node/mail`.
The first replaces a test of that name which sent the parcel by hand, from a sender that had no such letter. No node does that.
