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
