# J20: A cell that killed its node was not blamed on another host

**Found by** reading [the entry on admission](node-admission.md) (a model). It was shown in tests, not on real processes.

**How it would show.** A cell's handler ends its node, and the replacement starts elsewhere: the host is drained, a spare was waiting, or the host has had its tries. The cell's strikes began again, and it killed more nodes.

**Cause.** A successor read the black box from the dead node's directory, which only one on the same host can.

**Fix.** A supervisor that sees a node end lists its black box and the headings of its crash trace, compressed to a few hundred bytes (`launch/remains.go`). The leader passes them on in the
order to recover. Neither decodes them. What a panic said is left out, and so is all of a preview's. Decoding them in the supervisor would tie it to the app's version of the library.

**Cost.** A supervisor reads two small files before it lists an exit. It takes a new supervisor and controller, and a rebuilt app.

**Left open.** A cell that takes its whole host down leaves nobody to read the box. A kill by a cgroup below `limits.memory` looks like an operator's. And if a lost node's cells are divided
among its peers, only the one that fences it learns of the strikes.

**Tests.** `TestCellThatKillsItsNodesOnOneHostAfterAnotherIsSuspended`, `TestANodeThatHasEndedIsListedWithItsBlackBox`, `TestASuccessorOnAnotherHostGetsTheBlackBox`.
