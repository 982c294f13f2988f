# A rollback to a refused old program left cells without repairs (MIX4)

**Found by** an independent tester of the project's admitted limits (a model).

**How it showed.** An upgrade to format 3 stood at 50%. A deploy of the old program was refused as release 3, and later came `rollback --to 3`. When an old node crashed, its cells answered 503 until the next deploy.

**Cause.** The rollback was refused only for a number below the upgrade's. The old nodes ran the same program as the target, so they took the rollback's number where they stood. That release was then refused for its format, which withholds every cell from it, even its own.

**Fix.** No node takes a number across the upgrade. A rollback to an old program therefore starts new nodes, which are refused as in a deploy, and the old nodes keep their number and their repairs. If the target has already been refused for its format, so is the rollback, at once.

**Test.** `TestAnOldProgramNeverTakesANumberAboveTheUpgrade`.
