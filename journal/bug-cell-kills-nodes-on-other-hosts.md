# J20: A cell that killed its node was not blamed on another host

**Found by** reading [the entry on admission](node-admission.md) (a model). It was shown in tests, not on real processes.

**How it would show.** A cell's handler ends its node, and the replacement starts elsewhere: the host is drained, a spare was waiting, or the host has had its tries. The cell's strikes began again, and it killed more nodes.

**Cause.** A successor read the black box from the dead node's directory, which only one on the same host can.

**Fix.** A supervisor that sees a node end lists its black box and the headings of its crash trace, compressed to a few hundred bytes (`launch/remains.go`). The leader passes them on in the
order to recover. Neither decodes them. What a panic said is left out, and so was [all of a preview's](bug-preview-never-suspends.md). Decoding them in the supervisor would tie it to the app's version of the library.

**Cost.** A supervisor reads two small files before it lists an exit. It takes a new supervisor and controller, and a rebuilt app.

**A kill for lack of memory** below `limits.memory` has the same signal as an operator's, which blames no cell. The kernel counts such kills for each control group, before it sends the signal. So a supervisor
now takes a `SIGKILL` for one if its group's count has risen in the node's life, by more than other exits explain. The successor then blames the cells that were running. The release is not blamed, since the host
may be overfull. An operator's kill after such a kill of some other process of the group gives one strike too many, and one strike suspends nothing. This was tested with made-up counts, and with no real kill by a cgroup.

**Left open.** A cell that takes its whole host down cannot be told from a power cut: the box is either gone, or shows the cells that any cut would have found running. To blame those would suspend the busiest cells after two
losses of hosts. And if a lost node's cells are divided
among its peers, only the one that fences it learns of the strikes.

**Tests.** `TestCellThatKillsItsNodesOnOneHostAfterAnotherIsSuspended`, `TestANodeThatHasEndedIsListedWithItsBlackBox`, `TestASuccessorOnAnotherHostGetsTheBlackBox`,
`TestAKillForLackOfMemoryIsToldFromAnOperators`, `TestASuccessorLooksForTheCellThatUsedUpTheMemory`.
