# A repeated `fleet import` brings a deleted cell back (K2.17)

**Found by** a reader of the manual (a model), which states these limits.

**Cause.** Only the cell remembers its file, and a deletion leaves nothing of a cell in the end.

| option | verdict |
| --- | --- |
| Keep the file's digest in what is left of the cell | That lasts only as long as its keys. To keep it for good would keep the name after a purge. |
| Look for the deletion in the history | It ends with `history`, and a purge erases it. It would also refuse an operator who deletes bad cells to import them again. |
| Record each import's cells for the fleet | Chosen in the end: see below. |

**A fix that was left out.** I built the first option, and ran it on a node in a test. The deleted cell stayed away. But an import with `--replace` then also counted the file as done, and made no cell.
To delete a cell and import it again is the manual's way to mend a damaged one, and is the same three commands as the bug. Any fix must therefore refuse one of the two, or ask for a new `--key`.
That run also showed that the test looked at the count of files, which includes one that is skipped. It now lists the cell.

**A lead that did not repeat.** A plain `fleet import` was once said to have skipped a new cell, on a program of 0.4.0. I ran 67 imports of 2,010 new cells on real processes, starting on such a program,
through deploys, rollbacks to it, resizes and killed nodes. All exited 0, and every cell had its file.

## Receipts

The leader keeps a receipt for each finished file: 16 bytes of a hash of the cell's name, the key and the content. Without the file it shows no name, so it outlasts a purge.
An offer passes over a file that has one, and the command names the cell. That also spares a cell that was deleted and made anew, which `--replace` used to overwrite. To import again now takes a new `--key`.

| question | answer |
| --- | --- |
| Who writes them? | The leader, so that it works for programs of 0.5.0 too. A node that wrote one as it deleted a cell would leave no gap, but would put a call to the store in each such request. |
| Before or after the commit? | After. A receipt written first would make an interrupted import skip files that no cell has. |
| Where? | In 1,024 records, by the hash of the name, so that a split moves nothing and a range needs few. A damaged record fails its files by name. |
| What if the command is killed? | The leader reads the names as it relays the stream. When that breaks, it asks the cells which have their files, and saves those. |

A stream used to carry all of a range's files, and now carries 256, since its receipts are saved at its end. Each offer also saves receipts for the files that cells have, which covers earlier imports.
On real processes we killed an import of 6,000 files after 271, deleted 39 of those cells and ran it again. All 39 stayed away. The import was not timed.

## The gap, and backups

The commit and the receipt are two writes. If a fault fell between them, and the cell was deleted before the next offer, the file was sent again. A tester (a model) found that a backup had no receipts either.

**The rule: a file is noted as begun before it is sent.** One that is begun and has no receipt is sent again only if its cell's history shows that the cell cannot have had it. Otherwise the command names the cell, and asks for a new `--key`.
To have had it and forgotten takes an import since the note, and then a deletion, another import or a restore. A purge since then, or a history that no longer reaches the note, leaves that unknown, and the file is refused too.

| option | verdict |
| --- | --- |
| Refuse every file that was under way at a fault | I first took that for the only use of a note, since a cell that never got its file looks like one that was deleted. Their histories differ. |
| The node saves the receipt before a cell forgets its mark | That takes a call to the store in deletions, plain imports and restores, and programs of 0.5.0 make none. |
| One note for a range | Nothing could ever close it, since the next command may have other files. |
| **A note for each file, in the receipts' records** | Chosen. A receipt replaces it, and so does a refusal by the cell. |

It costs one more swap for each record of an offer, and after an interruption two reads for each file of the ranges that were under way. A command's own retries within ten minutes need neither, since a cell keeps the command's key through a deletion.
So with `history: 0s` a failover refuses nothing, but a second command refuses the files that the first had begun and not placed.

**A backup carries the receipts,** as one object. They are read before the cells, so none stands for a file that came after its cell's copy. A restore adds them to the fleet's own. A begun file loses its time, since the new fleet lacks that history, and a damaged record stays unknown.

## A query and a letter have no fix

Say 10 moves from cell A to cell B by mail. The two commits are apart in time, so at some moment it is in neither cell, and even `--at` shows that. A live query that reads A before and B after counts it twice.
Only a transaction across cells could hide that, and Sluice has none by design. `--at` rules out counting twice.

A letter for every cell cannot reach one that is made just after the command ends. One that is made while it runs cannot be told from that, unless the making of cells stops meanwhile, in which case it is made just after. Both are stated in `docs/whole-fleet.md`.

A second reader (a model) checked both, and tried a consistent cut that includes the letters on their way. SQL cannot read what a letter means, so the sum still lacks it, and a cut with no letter on its way must stop every sender.

**Tests.** `TestARepeatedImportLeavesCellsThatWereDeletedSince`, `TestARestoredFleetLeavesADeletedCell`, `TestAFileWithoutItsReceiptIsSentAgainOnlyIfItsCellNeverHadIt`, and those in `internal/controller/imported`.
