# A failing `--where` matched every cell under a leader of 0.4.0

**Found by** an independent tester of the core (a model), in work that had not been released.

**How it showed.** With a newer app, a statement that named a missing column restored every cell, and the command exited 0.

**Cause.** The node returned such a cell as a match with a new field, which that leader ignores.

**Fix.** The order now says that its sender reads the field. Without that, the node refuses the order, as 0.4.0 did.

**Test.** `TestAFailedStatementIsNoMatchToAnOlderController`.
