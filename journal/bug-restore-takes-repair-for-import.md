# A restore left a bad release's writes in every repaired cell

**Found by** a tester (a model).

**How it showed.** After the repair of a log, `--before-release 2` called one cell `imported`, and took another back only as far as its repair. Both kept bad rows.

**Cause.** A repair's commit looked like an import's, which leaves nothing of what came before.

**Fix.** It now says that it is a repair's. One that goes on from a state of the history counts as upkeep, and so do the steps that it went back over. One that brings lost writes from a backup names its cell as `unsure`, if the release may have made them. A first version let `--include-unknown` go back over that. It was taken out, since the state before also lacks good writes of earlier releases.

**Cost and limits.** Repairs by a program of 0.6.0, and the restore of a backup over a cell, still count as imports.

**Test.** `TestNoWriteOfTheReleaseStaysUnnamedInARepairedCell` and `TestARestoreUndoesAReleasesWritesInARepairedCell`.
