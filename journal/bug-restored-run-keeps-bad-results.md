# FLOW4: A resumed run wrote the bad release's values again

**Found by** a tester (a model) of runs.

**How it showed.** Release 2's step priced an order at 1000, and the run's transaction billed that. `--before-release 2` undid the bill. The resumed run billed 1000 again, under the good program.

**Cause.** A step's result was upkeep, so the cell went back only to just before the transaction.

| option | verdict |
| --- | --- |
| Count each step as a change of data. | Every cell with a busy agent would lose its later writes and repeat paid steps, though its steps may have been sound. |
| Mark the commit that saves a step's result. | A step that ends after a rollback is saved under the rollback's number. Chunks and the lengths of sleeps would need marks too, and steps that alternate with writes would each be a step of the history. |
| A new field in commits. | 0.6.0 refuses fields that it does not know, so no program could be rolled back to it. |
| **Mark the commit that begins a leg, as the app's with no impact.** | Chosen. All that a release adds to a journal follows that commit, whoever saves it. No commit had this pair of values, and 0.6.0 reads it as no change. |

**Fix.** A cell that `--before-release` takes goes back to before the release's first leg (`undo/legs.go`). A cell in which the release only did steps is listed as `steps-only`, and `--include-unknown` takes it.

**Cost.** A leg's start can split a step of the history in two. Legs that a program of 0.6.0 began have no mark, so their results stay as before.

**What remains.** Nodes decide how far a cell goes back, so after a rollback to a Go program of 0.6.0 the marks are ignored. A tester (a model) showed that, and the manual has the way around it.
The leader cannot decide in their place: such a node's history gives times to the second, and no positions. A mark that 0.6.0 reads as a write would have it take every cell in which a run only did steps.

**Tests.** `TestNoLegOfTheReleaseStaysUnnamed` checks decisions against a model. `TestARestoreToBeforeAReleaseLeavesNoneOfItsResults` runs on engines.
