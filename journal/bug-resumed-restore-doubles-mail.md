# N1: A restore to a time that was cancelled and run again left letters arrived and unsent

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 300 cells make 150 payments by mail after a time. `fleet restore --at` that time is cancelled, and run again. All 300 cells went back, but 41 payees ended up credited and no payer debited.
The letters were listed as `extra`, and the command exited 0. `cell restore --at` followed by `fleet restore --at` the same time did it too.

**Cause.** Each step was right by itself. The cancel settles mail, so a sender that has not gone back delivers its letters again to a recipient that has. The second run took the sender, and left the
recipient as `already-undone`, since a repeat must keep what was written after the first restore. The letter that arrived again was among those writes.
Reading found two more ways to the same end. The second run inherits the first's `until`, and so left a cell whose first change came later, even if that was such a letter. And an `--undo` in two parts behaved as `--at` did.

**Fix.** A plan that leaves cells for one of those reasons asks which letters it would leave `extra`, takes their recipients too, and repeats that for the cells that it has added (`planFor` in `controller/restorer`).
The dry run makes the same plan, so it counts and names those cells first.

**A second tester** (a model) found two faults in that. I had taken it that the repeat of a finished restore takes no cell. But it took one that a narrowed undo had given back, and now drew in 20 of 20 after it.
Such a repeat now draws in none, and leaves the cells that were given back. And letters that a second part had left extra were no part of a third's plan, so their saved lists are now read too.

The audit's plot of a cancelled restore forbade the second run to take a cell that the first had reached, and accepted extra letters if they were listed. That is this bug. It now allows the first, and forbids the second.

**Options.** Only the third was built.

| option | against |
| --- | --- |
| A cancel delivers nothing again from cells of its plan that it has not reached | If the restore is never run again, those letters are lost. It does nothing for new letters, or for a restore of one cell. |
| The second run takes every cell again | Cells lose the writes since their first restore for no reason. `--again` does this. |
| **The second run takes a cell again if it has had a letter whose sending the plan undoes** | Such a cell loses its later writes, as every other cell of that restore does. |
| The same, but only for a cell with no other write since | Under traffic some letters stay broken. |
| Refuse the second run if it would break letters | The operator's only ways on would be the second option, or the bug. |

No design keeps both: the app's later writes may rest on the letter, so they cannot stay while it goes.

A restore to before a release draws nobody in. It promises to keep the writes of cells that the release did not harm, and lists the letters that this breaks. An undo outside which new mail has gone does the same.

**Cost.** A restore that follows another with the same aim opens each of its cells once more while it plans, and makes one more round for each link in a chain of such letters. With `--at`, timers and mail wait meanwhile. A first restore costs what it did.

**Tests.** `TestARestoreThatFinishesAnotherTakesTheCellsThatHaveHadMailWhichItUndoes` and `TestARestoreOfTheFleetMendsWhatItsPartsHaveBrokenAndItsRepeatTakesNothing` in `test/e2e`. The tester's script now restores 231 cells in its second run, and no payee is left credited.
