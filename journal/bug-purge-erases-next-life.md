# L20: A purge erased the history of its name's next cell

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A purged cell was written and plainly deleted between two of the purge's rounds. After the purge, `cell restore` found nothing of that second life in 5 of 6 cells.

**Cause.** The purge's last step erases the name, and with it all history, of a cell that it finds empty. It did not ask which deletion had emptied it.

**Fix.** By that step the first life is erased, so whatever the history has of a cell that existed is a later one. The purge then ends, as it does when it finds the cell alive.

**Options.** A flag in the remnant would be lost with the next content, or by a program of fa2ef7c. Reading the history in every round would end such a purge sooner, but a purge asks again for minutes.

**Cost.** One reading of the cell's history for each purge. A history that is damaged is still erased, since an erasure that was cut short looks the same.

**The row's other half,** one moment that read in two ways during a large import, is gone since [a read of the past waits for a large commit](large-commits.md).

**Test.** `TestAPurgeSparesANextLifeThatHasEndedBetweenItsRounds`, in `internal/node/purging`.
