# L5: A key ran again once a purge had erased its cell's name

**Found by** an independent tester of the operator's tools (a model). [The first fix](bug-key-forgotten-after-overwrite.md) left it open.

**How it showed.** A keyed request mailed a refund, and its cell was purged. A minute later the name was gone, and the repeat mailed a second refund.
A gateway's retry of a late repeat could do the same.

**Cause.** Keys are rows of their cell, which is stored under its name. The purge dropped them with the name.

**Fix.** "Erased" and "once" can both hold, since a key is only a hash, and a purge already keeps a hash of the name. Before the holder commits the end of the name, it
stores the keys under that hash, each with the age of the range at which it ends (`purging/keys.go`). A keyed request or command that finds no record in its cell looks there too.

Only a cell's holder files its keys. So one listing after a node has gained a range tells it of all that matter, and no other request reads the store unless its own cell was purged.

A purge of a damaged cell now keeps the fence that stands for its lost keys, as a deletion does.

| option | verdict |
| --- | --- |
| Keep the name until its keys end. | `--purge --wait` would take eleven minutes after any keyed write. |
| Read the store in each keyed request to an empty cell. | It misses a cell that a request without a key has made again. |
| Move the keys to a cell that is named by the hash. | It must stay in the same range through splits, and an older program would hash that name to another. |
| A list in the range's lease. | It has no bound, and an older program would drop it. |

**A fault of that fix.** At first each keyed request read and decoded its cell's whole file. An independent tester (a model) purged a cell with 30,000 keys and used it again, and it fell from 912 writes a second to 6.
A node now keeps a file's keys in order for as long as they are in use: `TestAPurgedCellThatIsUsedAgainDoesNotReadItsKeysForEachRequest`.

The same tester found that a corrupt file refused all of its cell's keyed requests and commands, for an hour, and that a lost one let a repeat run. Either now counts as a damaged cell's lost keys do, and the node's log names it:
`TestDamagedKeysOfAPurgedCellStopOnlyItsKeyedWrites`. The status does not show it.

A node that listed the files only after one was lost could not miss it, since nothing named it, and a repeat then ran. An empty object is now stored after each file, with a key that names it. One listing finds both,
so the loss of either is harmless or is noticed. Losing both at once still looks like no purge. Only the range's lease could show that, and it must stay small and readable by older programs.
Reading the name's `last-purge` record would cost each new cell's first keyed write a read.

## An app of fa2ef7c

Such an app looks for keys only in the cell, which is stored under its name. So it sees a key exactly while the name is in the store, and a purge promises to erase that after 45 s. No change to newer
nodes can keep both promises, since a fleet may go back to such an app at any time. Another role could step in, but each way breaks a promise that matters more often. None was built, and it stays a known issue.

| option | verdict |
| --- | --- |
| The controller gives such an app no cells for ten minutes after a purge. | A rollback would leave the bad release serving for that long, and a failover cannot wait at all. |
| Gateways look for a purged cell's keys before they call such an app. | Every fleet that is not yet rebuilt would need the store in each keyed request, which a gateway that is cut off from it must then refuse. Operators' commands do not pass a gateway. |
| Keep the name until its keys end, while such an app is among the fleet's releases. | Those fleets' purges would take eleven minutes, and a deploy of an old program would still show it. |

With any of them, that app would still [forget the keys of each cell that it deletes itself](chaos-of-mixed-versions.md#keys).

## Suspicions that held

| suspicion | outcome, by reading |
| --- | --- |
| A preview's purged keys do not end by the wall clock. | True, and harmless: a key must last ten minutes, and nothing says that it ends. Its file goes after an hour. Ending it by the node's clock alone would let one wrong clock repeat a write. |
| The repeat of a 503 has no `Retry-After` after a purge. | It is the app's own failure, which the key repeats for ten minutes. The header would invite tries that cannot succeed. |
| The shrinker makes a cell of a remnant. | Each of its transactions refuses an empty cell, and a remnant counts as one. |

## The cost

Each purge of a cell with keys stores two objects. After a node gains a range, its next keyed requests wait for one listing. Hashes of the keys stay for an hour, or longer if no node that has listed them lives until then.
An app of fa2ef7c does not look for them. While they are still in the cell, it answers a repeat with 422: it would need the request's digest, which a purge must erase.

**Tests.** `TestAPurgedCellsKeysOutlastItsName`, `TestANodeThatGainsARangeLearnsOfThePurgesSinceItLastLooked`, `TestAPurgedCellsNextHolderNoticesThatAnObjectOfItsKeysIsLost`.
