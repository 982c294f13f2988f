# GATE11: A dry run took a live node to twice its limit

**Found by** an independent tester of the gate (a model).

**How it showed.** A migration rewrote a column in cells of 450,000 small rows. During its dry run, the node that served users went from 122 to 674 MiB, with a limit of 256.

**Cause.** The holder compares outcomes, and these had every row that was written or removed. A cell of 5.5 MiB became hundreds as trees.

**Fix.** The rows of a large write stay in the sealed process, and [their sums are compared](bug-large-cell-holds-every-release.md). The same node now peaks at 190 MiB, and the difference is found.

**A misleading run.** On a busy machine the tester's script passed before the fix too, since the large cells got no trial. The numbers above are with `rehearse: 40s`, one run each.

That was a bug of its own: the migration passed, with no word of the large cells. One of them is now among the shapes that a new migration must be tried on.
With default settings at a load of about 200, the release was then held. It can cost such a deploy a second try.

**Tests.** `TestTheRowsOfALargeWriteDoNotReachTheHolder` and `TestARoundThatIsShortOfTimeStillTriesANewMigrationOnALargeCell` failed before.
