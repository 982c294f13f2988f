# L5: A key was forgotten when its cell was deleted, replaced or restored

**Found by** independent testers of the library and of the operator's tools (models). J9, a lead from the audit, is the same rule.

**How it showed.** A keyed request mailed a refund and set a timer that deleted the cell. Its repeat, 3 s later, ran again: 40 refunds
for 20 keys. `cell exec --key` ran again a minute after an import, and deleted later writes. After a restore, a client that had lost its
answer ran its write a second time, and the restore's undo brought back the first run, which nobody had been told of.

**Cause.** An overwrite turned each record into a marker under the gateway's request id, for 45 s. That served the gateway's retries
only. Operators' receipts kept their names, but got the same 45 s.

**Fix.** Each record passes to the cell's next content under its own name and in its own slot, so it expires when it would have,
however many overwrites follow (`overwrite/records.go`). The newest 2 MiB of answers stay whole, and the rest leave their keys,
whose repeats get 409.

Two first tries were wrong. Keeping every short answer left 105 MB in a deleted cell that had 100,000 keys. And a blind session was
told by its header, which a remnant shares, so restoring a deleted cell fenced its keys. The audit found that.

| option | verdict |
| --- | --- |
| Refuse every repeat with 409. | A client that lost its answer would never learn it, and the promise is the first answer. |
| Give each record a new ten minutes. | A cell that is overwritten often would never forget a key. |

**Cost.** A deleted cell's remnant stays for up to eleven minutes after a keyed write, not 45 s, and has the answers. A write that a
restore undid needs a new key to be made again.

**A purge** erases the name that keys are stored under. [That has its own entry](bug-key-runs-again-after-purge.md).

**Tests.** `TestKeysOutlastAnOverwriteForTheirOwnLifetime`, `TestADeletedCellKeepsOnlyItsNewestAnswers`, `TestACellWithVeryManyKeysCanBeDeleted`, `TestARestoreLetsNoRequestRunAgain`.
