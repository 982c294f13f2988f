# A difference was confirmed under another cell's name

**Found by** a reader of the source (a model), and then shown by a test.

**How it showed.** An app kept its rows under `sluice.Cell(ctx)`. A release that answered with a balance 100 times too large passed the comparison.

**Cause.** Sealed processes meet a cell's states out of order, and no trial's write lasts, so a cache by the cell's name goes stale. A difference in a cell that they had met was therefore
run again under a random name, and only that run counted. Under that name both releases found no rows, and agreed.

**Fix.** No trial is renamed. The difference is confirmed in fresh processes, under the real name. A supervisor starts a *twin* of a sealed process for as long as a holder's call lasts,
so the set itself, its turns and its count of goroutines go on undisturbed. The twins first get the route's last sample of another cell, so that a cache whose key lacks the cell still shows.
If there are no twins, as under a supervisor of 0.5.0, the difference stands.

| other option | why not |
| --- | --- |
| Keep the renaming, and trust it only if the old release does the same under both names | It is a second fix to a guess. A new release that begins to use the name wrongly would still pass. |
| Leave the doubt to the comparison's next try, which has new processes | A process is fresh for one sample of a cell. A fleet of one cell with five routes in doubt would need five tries, and has four. |
| Restart the set in place | Its first process keeps the turns, and every other holder would be interrupted. |

**Cost.** Three starts of the app for each sample that differs in a cell which the set has met, until the path is known to differ or to be noisy. A release that differs nowhere starts none.
One that adds a cache by the cell's name pays for many samples, and so has fewer compared. A fault that needs a process to have run many events now shows only on cells that the set has not met.

**Tests.** `TestADifferenceInACellThatTheSetHasMetIsConfirmedInFreshProcessesUnderItsOwnName` and `TestATwinStartsAfreshAndEndsWithItsCallerOrItsProcess`.
