# A shorter manual

At e2bbb72 the README and `docs/` had 21,700 words (`wc -w README.md docs/*.md`), against 23,000 in the first release. Earlier trims had shortened
sentences and kept every fact, so the text had become hard to read. Health, stopping a gateway and idempotency keys each stood on two pages, and the two
accounts of a gateway's `SIGTERM` disagreed. "Slot", "stop" and "history" each had several meanings. The aim was 15,300 words.

| option | outcome |
| --- | --- |
| Shorten the sentences again | Not tried: that had made the density. |
| Write each page afresh, from what its reader must do | 11,800 words, but it had lost many limits that users meet. |
| The same, and then put back each such limit | Chosen, at about 14,900 words. |
| One page for history and backups | Undone. See below. |

What went is what `sluice help` and `go doc` already say, repeats, and internals. Those of the engine, the relay and the simulation are now in their package comments, and
the fault suite's commands are in its README. Alerts, symptoms, health and failures were on four pages, and are now on one for whoever is on call.

## What went wrong

The docs' test runs a page's examples in order on one fleet. With history and backups on one page, the drill followed a rolled-back release that had added a migration, and
`backup restore` refused it. A backup goes by the migrations that its fleet's cells may have had, and not by those that they have. The manual had not said so. [It now goes by those that they have](bug-backup-fits-the-wrong-fleets.md).

A draft said that repairing a failed migration needs `--force`. `migration.Ledger` allows it without, if the schema stays the same.
