# J18: A deleted or replaced cell forgot senders, and could get a letter twice

**Found by** an independent reader of the code and the manual (a model). It was not seen on a cluster.

**How it showed.** A sender that has not heard of a delivery sends the letter again. Its recipient knows it by a row for that sender. An overwrite passed on only the latest 100,000 rows, and a deleted
cell keeps them for 11 minutes.

**Cause.** The first limit was meant to keep the rows within one transaction. But a transaction has no such bound, and a large file is stored as a pack.

**Fix.** All rows are passed on. They were within `limits.cell` before.

**Cost.** Overwriting a cell takes time and memory for each of its senders.

**Test.** `TestACellsNextContentKnowsAllOfItsSenders`, in `internal/node/celldb`.

## What remains

A letter is still delivered twice if its receipt is lost, its recipient is deleted, and its sender cannot try again for 11 minutes. A sender's longest pause is ten minutes, so that takes an outage of the sender's
range alone. Somebody must remember the delivery for as long as the sender may repeat it, which has no bound. These were weighed, and none was built.

| option | against |
| --- | --- |
| Keep the remnant for good | A deleted cell's name must leave the store, and a purge waits for that. |
| Keep it for a day | It only moves the bound, and wakes each such cell every minute meanwhile. |
| The sender drops a letter whose outcome has been unknown for ten minutes | It loses letters that never arrived, in any long outage. |
| An expiring remnant leaves its rows in the store under its name's digest, and a parcel says that it is old | This would work. It costs a write for each deletion and a field in parcels, and a restore, which queues old letters on purpose, would have to be told apart. |

A second look, against the code of restores and purges, came to this. A recipient that has forgotten a letter is in the same state as one that never had it,
and so is the sender, whose receipt is missing in both cases. Any rule then either repeats the one or loses the other. So a fix must forget nothing, or ask the sender first.

| option | finding |
| --- | --- |
| Forget nothing: the last row above | A restore to before the letter's arrival queues it again on purpose. A sender that has crashed since cannot tell that from a repeat, and the rows in the store would have it skipped. Unless every restore also rewrote those rows, even for a cell that is empty before and after, this trades a rare repeat for a rare loss. |
| Look in the deleted cell's history | A purge erases that, and it only moves the bound to `history`. |
| Ask: a remnant stays until each sender has been seen without the letter | This is sound, and loses nothing if it errs. But a deletion would have to keep all its senders and not only the recent ones, and nodes would need a request that goes by a digest, since no name is kept. Each deleted recipient would cost a request for each sender, and a purge would wait for every sender's range, and until no node of fa2ef7c is left. It was not built. |
