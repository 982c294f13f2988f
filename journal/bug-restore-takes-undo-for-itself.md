# After a restore had been undone, a first restore to a time left its cells alone

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A restore went too far back, and was undone. Payments followed, and then the first restore to a time just before all that. It exited 0, and left 20 of 20 payees with their later writes, as `already-undone`.

**Cause.** A repeat must keep what was written after the first run, so a cell was left if some restore had made it as it was at the time. The undo had done that, but it was no restore to that time.

**Fix.** The controller names the restores that had another aim, and a cell that one of those left is taken if it has changed since. A restore that the controller has forgotten still counts as the same, so a late repeat loses nothing.

**Options.** A rule on the cell's steps alone, such as "it went back over nothing but restores", is wrong for a restore to a time that is used as an undo and then repeated.

**Cost.** Up to 500 ids in each order of a plan. A restore to a time now also takes the later writes of a cell that a restore to before a release has taken, as it does any other cell's.

**Tests.** `TestGoingBackToATime` in `internal/protocol/undo`, and `TestARestoreToATimeRepeatsOnlyThoseToThatTime` in `internal/protocol/fleet`.
