# Letters were lost, and not listed, if an app of fa2ef7c served during a restore

**Found by** a developer (a model), from one letter that came out of order in [a chaos run of mixed versions](chaos-of-mixed-versions.md).

**How it showed.** Three fleets went to an app of fa2ef7c while 300 recipients were being restored in each, took many writes, and came back. Each restore ended with "300 cells restored".
But 185 letters whose arrival it had undone never came again, none was listed, and their cells were listed as `not-restored`.

**Cause.** That program drops the origins of what it packs. Settling looked for the restore's commit by its origin, and took a cell without one for a cell that the restore had not reached.
A repeat of the order already read the cell's own record of its last restore, but settling and the list did not.

**Fix.** Both read that record if some of a cell's steps have no origin (`restore/reveal.go`). Settling then finds the first step after which the record is there, by bisection.
The same run then lost no letter, and listed every cell as restored.

**Wrong guesses.** A plain move to that app and back shows nothing, and nor does its crash. The commit must still be unpacked at the move, and that app must write enough to pack it.

**Cost.** A few reads of each such cell. A cell that only this version has written costs nothing.

**Limits, by reading.** That app merges a second's commits, so a letter that arrived in the very second of its cell's restore can still go unnoticed. Once a later restore or a deletion has replaced the record,
the list says `not-restored` again. And that app holds no mail, so its later letters can arrive before those that are owed.

**Tests.** `TestMailIsSettledAlthoughAnOlderProgramDroppedTheRestoresOrigins` in `internal/node/settle`, and `TestACellIsListedAsRestoredAlthoughAnOlderProgramDroppedItsOrigins` in `internal/node/restore`.
